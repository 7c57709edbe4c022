# An old store that is restored across a swap of unique values stays closed
Status: open. Row: new. Checks: `core-restore-meets-swap`

## Who found it
An independent tester (a model) of the core.

## How it showed
Two records traded a unique value in three writes, and the old store was restored to a disk from before them. A table that stays refers to both. The readmit failed for good with "cannot take back record".

## Cause
A readmit lands only the sum of the writes. A swap then needs a delete and an insert, which the foreign key forbids.

## Fix
None yet.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
