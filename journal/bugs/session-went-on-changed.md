# A session went on after two handoffs, deaf or without a setting
Status: fixed

## How it showed
A tester, which is a model, cut a move over and rolled it back.

- A listener whose router was paused meanwhile, or which had a read-only snapshot open, stayed connected and never heard of a job from in between.
- A session had set `statement_timeout` to 0, the new store's default. After the rollback it was the old store's 3 s again.

## Cause
The port compared the servers' addresses, which were equal again. And it did not make a setting that the next server already had, so that server did not list it as the session's.

## Fix
A store counts its closings, and `enter` gives the count. Listeners enter again after each change of the routes, and every 3 s in a move, and end if it has risen.
Epochs were not used, since a start, a readmit and contract raise them too. The count goes with the move's schema, so a listener that also sleeps through the move's removal is still missed.

A setting is made even if it has that value, unless the role lacks the right.

## Tests
`SameSessionIT.aListenerThatSleptThroughACutoverAndItsRollbackIsEnded` and `HandoffTest.soDoesOneThatIsTheNextStoresDefault`.
