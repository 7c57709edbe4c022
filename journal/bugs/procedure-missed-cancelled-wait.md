# A procedure was acknowledged although its wait for a standby was cancelled
Status: fixed

## Cause
Only a warning tells of that cancel, and `client_min_messages = error` hides it. [`before_commit` makes it heard](lone-write-missed-cancelled-wait.md), but a procedure commits past that.
Setting the level beforehand would not do, since the procedure can set it back.

## Fix
One more commit follows whatever ran in no block, with `before_commit` in it. The log is replicated in order, so its wait covers the earlier ones. If the warning was heard, the answer is `08007` at once, as before.

## Test
`ProceduresTest.whatCommitsByItselfIsAcknowledgedOnlyAfterAConfirmingCommit` failed without the fix. `CancelledCommitIT` cancels the real waits.

## What is left
That commit waits as the session's `synchronous_commit` says. A procedure that raises the setting for its own commits, in a session that hides warnings, is not covered.
