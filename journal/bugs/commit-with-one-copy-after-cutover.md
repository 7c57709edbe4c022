# After cutover, the port acknowledged changes that a rollback lost
Status: fixed for the port

## Who found it
An independent tester (a model). They were an update with the triggers off, a reloaded partition, a schema's rights, and DDL that runs in no block.

## Cause
The seal compared definitions, which such a transaction leaves as they were. It looked only in groups, and only after a write of one of eight catalogs. A statement in no block commits before any seal.

## Fix
`move_catalogs.sql` judges each of the port's commits, in every kind of move. `Blockless` lets only upkeep run outside a block. [The options](../judging-a-commit.md) have an entry of their own.

Still open: a rollback does not carry what reached only the new store by a session that bypassed the port, or under release 0.5. `verify` and `repair` before the rollback do.

## Test
`TwoCopiesTest` and `HolderTest.onlyUpkeepRunsOutsideABlock`.
