# A store's restore repeated a repair that had ended
Status: fixed. Found by an independent tester (a model), in `ops-restore-repeats-earlier-repair`.

## How it showed
After `repair --from new`, rows were loaded into the old store with the triggers off. The new store came back on a disk from before the repair, and the load was reverted with no command given.

## Cause
The orders named the repair until the next round, and only the store recorded that this one had ended. A restored store ran it again.

## Fix
The controllers take the repair out of the orders once every shard has reported its round, in any kind of migration. A restored store then only verifies. Orders that 0.5 left are mended at the next report that changes anything, if every shard still has its verdict.

## Test
`MoveSuspensionsTest.norByAStoreThatIsRestoredOnceItHasEnded`, which failed without the fix. It costs one more entry in the log.
