# `rollback --all --cancel-blockers` did not end a session in a move's new store
Status: fixed. Row: H7. Checks: `stall-cancel-blockers-new-store`

## Who found it
An independent tester (a model).

## How it showed
A reader in the new store kept the move's tables from being dropped. `status` offered `--cancel-blockers`, and the command with that flag still waited for ever.

## Cause
The flag was part of the migration's orders. It was cleared once the detach had been reported, and the migration itself ends before its stores drop anything. The clearing
also ran on the orders that it began with, so no later command could reach it. The old store's last step, which replaces its functions, had the same gap.

## Fix
For a removal the flag outlasts the detach, and passes to the move's ending and its orders. A repeated command sets it there. The clearing reads the latest orders while it waits,
and so also stops when an operator gives up on that store. Contract never sets the flag.

## Test
`DetachesTest.leaveToCancelTransactionsLastsUntilTheMoveIsRemovedAndCanBeGivenLate` and `ShardTargetTest.theClearingOfAMovesNewStoreEndsTheSessionsInItsWayOnceItIsToldTo`.
They use the new field, so each was seen to fail with its half of the fix taken out.

## Cost
One more field in the controllers' log and in the orders. An earlier release ignores it and merely does not cancel, so no format is raised.

## What failed on the way
Nothing.
