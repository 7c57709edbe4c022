# One huge document stopped its shard's part of an index
Status: fixed for an index, and open for a move's copy.

## Who found it
A developer (a model), by reading.

## How it showed
The driver refuses a reply of over 15% of the heap, so the courier's call would fail again and again.

## Cause
The limit of 32 MiB was applied only in the agent, after the document had been read.

## Fix
The shard leaves out the large fields of such a document, and its record is a misfit.

## Test
`StrayRecordsTest.aDocumentTooLargeForAnyAgentComesWithoutItsLargestFields`.

## Cost
The limit counts bytes, where it counted characters.

## What failed on the way
Nothing was built for a move, whose record must arrive whole. To refuse it at `plan` would take a read of every value.
