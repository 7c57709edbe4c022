# A pool below the wrapper set a loan up for another tenant
Status: fixed. Row: new. Checks: `client-wrapper-borrows-on-other-thread`

## Who found it
An independent tester (a model) of the clients.

## How it showed
Over a pool that takes its tenant from an `InheritableThreadLocal`, one tenant read another's rows, and its own row was stored as the other's. With a plain `ThreadLocal` the pool saw no tenant.

## Cause
The wrapper borrowed on threads of its own, so that the caller could walk away from a dead server.

## Fix
It borrows on the caller's thread. A watch interrupts that once the routes point elsewhere or the patience is over, and the interrupt is cleared afterwards.
Three classes that lend alike to every thread keep the other way: HikariCP's, DBCP's and the driver's own. Their subclasses do not.

## Test
`PooledSessionsTest.aPoolSeesItsBorrowersThreadLocals`, seen to fail before. `FollowingTest.soIsOneWhosePoolIsAskedOnTheCallersThread` shows that a detach is still followed. No test has DBCP.

## Cost
With any other class, a caller that is logging in to a server that hangs, or whose pool is testing a connection to it, waits for that timeout before it follows a detach. A right tenant comes first. [A later fix](traced-pool-waited-for-hung-store.md) spares most callers that wait.

## What failed on the way
The first fix took each loan on a new thread, which inherits an `InheritableThreadLocal` only. Java gives no way to hand a plain one over.
