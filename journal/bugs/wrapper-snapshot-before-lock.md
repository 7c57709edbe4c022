# A transaction that began with LOCK read the table as it was before
Status: fixed. Row: L15. Checks: `wrapper-lock-table-snapshot`

## Who found it
An independent tester (a model) of the `DataSource` wrapper.

## How it showed
At REPEATABLE READ two withdrawals that each began with `LOCK TABLE` both passed a balance of 100.

## Cause
The wrapper's begin statement is a query, so it takes the snapshot before the lock is waited for.

## Fix
Above READ COMMITTED, a `LOCK` that comes before the application's first query is refused with 0A000. The server raises the error, so the transaction is aborted and cannot go on without its lock. A leading comment no longer hides `SET TRANSACTION`.

## Test
`BehindItsBackTest.aLockThatShouldComeBeforeTheSnapshotIsRefused`. Before the fix it stopped at the comment; the check showed the lock.

## Cost
A refusal of something that plain JDBC allows, and one more round trip for a leading `LOCK`.

## What failed on the way
Sending the `LOCK` ahead of the begin statement would serve only a single such statement: the begin statement is what chooses the server, so it cannot wait for the first query.
