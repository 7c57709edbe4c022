# A dump from after cutover could not be freed
Status: fixed. Found by an independent tester (a model), in `user-restored-backup-cannot-be-freed`.

## How it showed
`free_this_copy()` on a restored dump of the new store failed with `constraint "b_a_fkey" already exists`, and the copy stayed closed.

## Cause
It ran the design's statements for contract as they were planned. Since 0.6 the new store has its keys from cutover on, and contract leaves those out in Java, which a copy has none of. The only test freed a dump of the old store.

## Fix
The functions now hold those statements one by one, each with the constraint that it adds. The copy skips what it has been given or an amendment has dropped, and validates its keys.

## A second bug
The new test also dropped a partitioned table's foreign key by `amend`. Contract gave that key back to each partition, since the design names the partitions and the amendment the table. A key with an action would have deleted rows again.
A partition's rule is now left out if its table's has been carried.

## Test
`StagingCopyTest.aDumpOfEitherStoreIsFreedInEveryPhase`. It does not dump the old store during contract, whose tables are shut to readers by then.
