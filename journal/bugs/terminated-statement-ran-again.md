# A terminated statement ran again in the next store
Status: fixed. Row: L6. Check: `wire-killed-statement-runs-again`

## Who found it
An independent tester (a model).

## How it showed
A slow `DELETE` held up a cutover, and was ended with `pg_terminate_backend`. The port sent it to the new store, where it emptied the table.

## Cause
A server says `57P01` both when it shuts down and when a session is terminated. The port told them apart only if the session came back to the same server.

## Fix
On `57P01` the port at once logs in to that same server. The session goes on only if the server is shutting down, cannot be reached, or has another start time. Any other answer, or none, ends it.

## Test
`NoEffectTest.aStatementThatSomeoneTerminatedIsNotRunAgainInTheNextStore`. Two tests had used termination to stand for a dead server, so they asserted the bug; they now use `MortalHost`, which also refuses logins.

## Cost
One more attempt to log in for each session of a server that shuts down.

## What else was weighed
Closing the session as soon as the answer comes was dropped: a commit that is settling would then get an unknown outcome in place of its success. The verdict is applied when the session next needs a server.
