# A write that reached another move was acknowledged with one copy
Status: fixed. Checks: `loss-deferred-write-not-awaited`, `loss-chained-moves-one-copy`

## How it showed
A trigger counted writes in a table that was moving, and whose new store was dead. The writes were acknowledged, and the count had one copy. The trigger was either deferred, or one that only
another move's new store had.

## Cause
The wrapper asked which datasets had been reached before it sent `COMMIT`, and so before deferred triggers ran.

A landing in a new store did wait, and failed. But the courier sent it again, found the version there, set off no trigger, and acknowledged. Only the old store kept a note of what a landing had reached,
and that note lay in the schema of the functions, which an amendment replaces.

## Fix
The trigger tells the port with a notice, which is read until the commit has been answered. Both stores keep the note, in the move's own tables.

## What lost
Refusing the landing, so that its record became a misfit, needs no note. But it would block the first move's cutover for as long as the second one ran, even with every store up.

## Test
`GateTest.aDeferredTriggersWriteOfAnotherMovingDatasetIsToldAtTheCommit`, and `CrossDatasetWriteTest.aWriteWhoseLandingInTheNewStoreReachesAMoveThatIsBehindWaitsToo`.
