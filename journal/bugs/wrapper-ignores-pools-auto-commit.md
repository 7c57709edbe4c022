# The wrapper committed what its application rolled back
Status: fixed. Row: L15. Checks: `wrapper-pool-auto-commit`

## Who found it
An independent tester (a model) of the `DataSource` wrapper.

## How it showed
An application whose pools have auto-commit off never turns it off itself. Behind the wrapper each statement committed alone, `rollback()` gave 25P01, and half a transfer stayed.

## Cause
A logical connection began with auto-commit on, whatever the pool below it said.

## Fix
Until the application sets the mode, it is that of the first pool that the data source reached. It is kept for the data source, so that a cutover cannot change it, and so that only the first `getAutoCommit()` needs a store.

## Test
`PooledSessionsTest.aConnectionStartsWithItsPoolsAutoCommit`, seen to fail before.

## Cost
A program that relied on the wrapper to override such a pool must now say so. The changelog has the step.

## What failed on the way
Refusing the first statement was the other way. It would also have refused a pool above the wrapper that asks for the mode and finds it as it wants it.
