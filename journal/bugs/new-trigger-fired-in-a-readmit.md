# A trigger that was added during a move kept a restored old store closed
Status: fixed. Found by an independent tester (a model), in `rec-new-trigger-keeps-restored-store-closed`.

## How it showed
A migration added an `updated_at` trigger, and the old store was restored before `amend`. Each record that came back fired it, and so read back differently.
If the column was new too, the store opened, and the column had the time of the readmit.

## Cause
Only `start` and `amend` give a trigger the condition that keeps it from firing for a landing.

## Fix
`move_hushing.sql`. Each transaction of a readmit that writes the old store disables the triggers that are not agreed or have lost their guards, and enables them before it commits.

Doing that only for rejected records would have missed the added column, which is not read back. Giving the trigger its guard for good would have waited for readers if it is a constraint trigger.

## Test
`NewcomerTablesTest.aMembersNewTriggerDoesNotFireAgainForWhatComesBack`.

## Cost
One catalog query for each parcel that a readmit lands in the old store. With such a trigger, a server's links land one at a time.
