# A command that a paused controller held took effect again
Status: fixed. Row: L13. Checks: `control-old-command-replayed`

## Who found it
An independent tester (a model), of the controllers.

## How it showed
`cutover` went to a paused controller, and then through another. `rollback` followed, and 2,200 refused commands. The paused
controller woke, read the first try from its socket, and the history had a second cutover.

## Cause
A retry is known by its receipt, and only the last 2,048 are kept. An id with no receipt was taken for new.

## Fix
The CLI reads the log's revision before its first try, and sends it as `not_before`. A receipt notes the revision that it was decided on.
If the receipts no longer reach back to `not_before`, an unknown id gets 504 and changes nothing. Receipts are trimmed as
before, so every release replays a log alike.

## Test
`CommandsTest.aTryThatArrivesAfterItsReceiptHasGoneDoesNothing`, and `FailuresTest.aCommandNamesTheRevisionFromBeforeItsFirstTry`.
`FailuresTest.amendIsGivenTheTimeOfAnInspection` lists the calls, and has the new one too.

## Cost
One more read through the log for each command. A client of the HTTP API that retries must send `not_before` itself.

## What failed on the way
Refusing whatever is 2,048 revisions old would be simpler. But routers' joins and confirmations are revisions too, and a large fleet could make
that many during one `start`'s inspection.
