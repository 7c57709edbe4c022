# Wrapped SQL over a traced pool went on waiting for a store that hung and was detached
Status: fixed. Row: new, a regression that was never released. Checks: `wrapper-traced-pool-waits-for-hung-store` `wrapper-traced-pool-needs-retired-store`

## Who found it
An independent tester (a model) of [the fix that borrows on the caller's thread](wrapper-borrows-on-another-thread.md).

## How it showed
Each HikariCP pool was behind a data source that only passes calls on. The new store hung, and a read was still waiting for it long after `rollback --detach` had ended.
With every router down, and the stopped old store of a contracted move still listed, each transaction took 5.1 s.

## Cause
Such a data source is called on the caller's thread. HikariCP tests its idle connections one by one, for 5 s each and up to its own timeout, and an interrupt does not end that.

## Fix
If the data source unwraps to a plain HikariCP or DBCP pool, and no loan was made in the last 200 ms, another thread first borrows from that pool. The caller waits for it, can walk away,
and enters the data source only once the pool has lent. The loan that it uses is still made on its own thread.
With no routes, it waits 10 ms for that loan and then tries the next store, as with a bare pool.

## Test
`PooledSessionsTest.theCallersThreadStaysOutOfAWrappedPoolUntilThatLends`, which failed without the fix. No test has DBCP, and only the check has the case with no routes.

## Cost
One more loan, and a change of threads, after each pause. Not measured.

## What failed on the way
Rejected on paper: borrowing on another thread from whatever unwraps to a known pool, since a data source that sets a tenant unwraps too; and undoing the earlier fix, since one tenant then reads another's rows.

Left: a caller that enters the pool just as the server begins to hang, and a data source that does not unwrap, wait for the pool's own timeout.

## Since [the wrapper became thin](../thin-wrapper.md)
The pools now lead to the routers, and it is the port that leaves a detached store. The wrapper no longer borrows on other threads.
