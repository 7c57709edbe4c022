# The wrapper refused `DEFERRABLE`, and lone writes on a read-only connection
Status: fixed. Row: new. Checks: `wrapper-set-transaction-refused`

## Who found it
An independent tester (a model) of the clients.

## How it showed
`SET TRANSACTION DEFERRABLE` failed with 25001. After `setReadOnly(true)`, a write in auto-commit mode failed with 25006. The plain driver takes both.

## Cause
Our begin statement is a query, and PostgreSQL refuses `DEFERRABLE` after one, even if it changes nothing. A lone statement runs in a transaction of ours, which the driver began `READ ONLY`.

## Fix
A lone `SET TRANSACTION` with that word runs in a transaction that is rolled back, and its modes are sent again before the next begin statement.
A transaction that has run only a lone `SET TRANSACTION` is rolled back at the next one, and begins anew with the modes of both.
For a lone statement on a read-only connection the wrapper sends `BEGIN` itself, so the session's default decides, as it does for the driver.

## Test
`LikeTheDriverTest.aTransactionCanBeDeferrable`, `aTransactionsModesMayComeOneByOne` and `readOnlyBindsALoneStatementOnlyIfTheDriverIsToldSo`, which failed without the fix.
`FollowingTest` showed by such a refusal that read-only follows a handoff. It now does so with auto-commit off.

## Cost
One more round trip for a lone statement on a read-only connection, and three for `DEFERRABLE` or a second `SET TRANSACTION`.

## What failed on the way
Left: `DEFERRABLE` is still refused after any other statement, such as `SET LOCAL`, beside other SQL in one text, and once the driver has been unwrapped.

The tester of the clients (a model) later had a first `SET TRANSACTION READ WRITE`, in a session that is read-only by default, and `SET LOCAL transaction_isolation` refused with 25001. The begin statement has run a query by then. That was not attempted.

## Since [the wrapper became thin](../thin-wrapper.md)
The port begins a transaction with a `LOCK`, which takes no snapshot, so any first statement may set its modes. `LikeTheDriverIT.anyFirstStatementMaySetTheTransactionsMode` shows that.
