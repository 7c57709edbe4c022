# A procedure was acknowledged although its wait for a standby was cancelled
Status: fixed

## Cause
Only a warning tells of that cancel, and `client_min_messages = error` hides it. [`before_commit` makes it heard](lone-write-missed-cancelled-wait.md), but a procedure commits past that.
Setting the level beforehand would not do, since the procedure can set it back.

## Fix
One more commit follows whatever ran in no block, with `before_commit` in it. The log is replicated in order, so its wait covers the earlier ones. If the warning was heard, the answer is `08007` at once, as before.

## Test
`ProceduresTest.whatCommitsByItselfIsAcknowledgedOnlyAfterAConfirmingCommit` failed without the fix. `CancelledCommitIT` cancels the real waits.

## Later: a procedure that raises the level for itself
That commit waited as the session's `synchronous_commit` said, so it did not cover a procedure that had asked for more. After a procedure it now waits at `on` or above.
A search of the bodies for the setting's name would have spared sessions with `local` that wait, but a name can be computed or passed in. So such a session's `CALL` now waits once for the standbys, and for as long as they are away.
`ProceduresTest.thatCommitWaitsEvenIfTheSessionsOwnDoNot` failed without it, and `CancelledCommitIT` has the real case.
