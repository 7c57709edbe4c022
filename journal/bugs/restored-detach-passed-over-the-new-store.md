# A restored detach passed over a later cutover
Status: fixed. Row: none. Check: `oper-restored-detach-ignores-new-store`

## Who found it
An independent tester (a model).

## How it showed
The controllers and the old store were restored to a moment at which the move was detached. It had since been attached again, cut over and written. The old store served
alone with its earlier rows, and `rollback --all` dropped the only copy of the later ones. The new store was up throughout.

## Cause
A detached link's look covers only the old store, which agreed with the restored log. The recovery then leapt past the new store's epochs without having read them.

## Fix
When a detached link's old server is in a run that nobody has admitted, the agent asks the new store for its highest epoch (`DetachedStore`). One that is past the orders' is
reported as the link's own, so the dataset halts with `log_behind`, as for any forgotten step. A later backup of the controllers then has the old store filled.

## Test
`ControllersIT.aDetachThatIsRestoredWithItsOldStoreDoesNotPassOverALaterCutover`.

## Cost
A detached move's old server that restarts waits up to 15 s longer if the new store is silent.

## What failed on the way
The first form asked once, for 3 s. The test then failed at a load average of 300 and passed at 120. We did not see why that question failed, and took it for a busy store.

## A new store that is silent
It was at first taken for gone, since waiting for it would undo what a detach is for. But that holds for an ordinary restart, and the controllers know when they have been recovered themselves.
The agent now says that it got no answer, and goes on asking. Recovered controllers then keep the dataset in `recovering`, until that store answers or `--old-store-lost-nothing` is given.
`RecoveryTest.aDetachedMoveWhoseOldServerRestartedTooWaitsForItsNewStoreOrTheStatement` shows both ways on. It costs one more command after such a recovery.

## The cause of the failures under load
The scenario failed once more on a busy machine, and the question to the new store was not to blame. An agent can look at the restored old store before it has the recovered controllers' orders.
Under its lost orders it looks at both stores, and reports an old store that is alone, at the new store's later epoch. `RecoveryGate.stageOf` took "alone" for the detach that it knew, and the recovery leapt past the cutover, as in the first bug.
Now a look that shows a mirror, at a lost epoch, never explains a detached move. `RecoveryTest.aLookUnderLostOrdersDoesNotPassARestoredDetachAsKnown` failed without that. The scenario's logs could not show that it went this way.
