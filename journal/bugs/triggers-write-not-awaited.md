# A routed write was acknowledged before what its trigger or key had written was in both stores
Status: fixed. Row: none. Checks: `core-backlog-loses-triggers-write` `core-cascade-to-other-link-not-settled`

## Who found it
The tester of the core (a model), at 8ff4ad2c.

## How it showed
Before a move's cutover, behind the backlog of a bulk `UPDATE`, a PATCH whose trigger added to another record got 200. The old store was then restored: the patched record had its value, and the other had lost it.
In a reshard, a DELETE whose key's action changed a record of another link got 204 while that link's new shard was dead.

## Cause
A routed write waited for the records that its request named, which may go ahead of a backlog, and for its own link's courier. It did not know that it had written more.

## Fix
In the old store, `capture` tells the agent by a notice that the transaction has written a further record, as an index's feed does. Such a write waits for its link's whole outbox.
If it has reached another link, it also waits as one does that reaches another moving dataset.

## Test
`MoveTest.butOneWhoseTriggerWritesAnotherRecordWaitsForAllOfIt` and `CrossDatasetWriteTest.soIsOneThatReachesAnotherLinkOfItsOwn`. Both failed before the fix.

## Cost
Such a write, and the others of its group, no longer pass a backlog, and get 504 if that lasts. One that reaches another link waits for that link's next round, for up to 3 s. Not measured.

## What failed on the way
Sending along the records that share a transaction with an awaited one was considered. It is not enough: the named record's entry may have been cleared, and the tie with it, before its writer waits.
