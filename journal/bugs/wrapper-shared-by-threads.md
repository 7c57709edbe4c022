# Threads that shared a wrapped connection lost writes
Status: fixed. Row: new. Checks: `client-wrapper-shared-connection-loses-writes` `wrapper-close-does-not-cancel`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With two threads on one auto-commit connection, 15 to 19 of 1,000 inserts that returned 1 were not stored.

## Cause
One thread's clean-up rolled back the other's statement, whose commit then found no transaction and returned.

## Fix
A connection, its statements and its results share one lock. Only `abort`, `cancel`, `isClosed` and `isValid` do without it.

## Test
`BehindItsBackTest.threadsThatShareAConnectionLoseNoWrite`, seen to fail before.

## Cost
An uncontended lock for each call.

## What failed on the way
The fix's tester (a model) found that `close()` and `getWarnings()` from another thread now waited for the running statement, which then committed. `close()` ends it first, as
the driver does, and a statement's warnings need no turn (`anotherThreadMayFollowAStatementAndEndIt`).
