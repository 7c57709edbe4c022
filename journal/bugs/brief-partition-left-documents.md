# A partition that came and went between two looks left its documents
Status: fixed. Row: R2. Checks: `search-brief-partition`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
A partition was made, written, and dropped 0.2 s later. Searches went on showing its record.

## Cause
A drop posts nothing, and the catalog was the same at both looks.

## Fix
The statement that takes documents from the outbox also lists, in the same snapshot, the partitions that no look has stored. If one has rows or has
gone, the layout is noted as stale before the documents are sent. Storing a look that knew nothing of that partition keeps the note.

A lone routed write used to hand its document to the agent, past any take. On a dataset with a partitioned table it no longer does.

## Test
`SourceTest.aPartitionThatCameAndWentCountsIfDocumentsWereReadFromIt` and `HandedDocumentsTest.aWriteToAPartitionHandsOverNothing`. Both failed without the fix.

## Cost
One read of the catalog in each take that finds entries, and one more call for a lone write to a partitioned dataset. Not measured.

## What failed on the way
Holding documents back until the partition has been looked at was dropped on paper, since catching up waits for those documents.
