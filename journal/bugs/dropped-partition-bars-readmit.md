# A disk that still had a dropped partition was never readmitted
Status: fixed. Checks: `operator-dropped-partition-bars-readmit`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A partition was dropped from both stores and amended. A store that came back on an earlier disk kept its link at 503.

## Cause
A dropped partition's redefinition has no statement, so the refit only compared it, and the readmit waits for the refit.

## Fix
`amend` still refuses until every shard has dropped it. So a shard that has it when the amendment is carried out is on an earlier disk. One that is built afresh [drops it](design-names-a-lost-partition.md).
The refit detaches it there, [unless it may only have been renamed](stale-disk-partitions-by-name.md).

## Test
`RedefinitionTest.aDiskThatStillHasADroppedPartitionSetsItAside`, which failed without the fix.

## Cost
The partition stays behind as a plain table.

## What failed on the way
Dropping it was rejected: the catalog does not tell a partition that was dropped from one that was detached to be kept.
