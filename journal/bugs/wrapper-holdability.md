# A wrapped statement lacked the holdability that had just been set
Status: fixed. Row: new. Checks: `client-wrapper-holdability-ignored`

## Who found it
An independent tester (a model) of the clients.

## How it showed
After `setHoldability(HOLD_CURSORS_OVER_COMMIT)`, a job that commits while it reads a prepared query failed half way.

## Cause
A setter between transactions is only noted. Setting a parameter made the driver's statement on a session that had yet to be given it.

## Fix
`anySession` first gives a session the settings that it lacks.

## Test
`PooledSessionsTest.aStatementThatIsPreparedBetweenTransactionsHasTheHoldabilityThatWasSet` failed without it.

## Cost
None measured.

## What failed on the way
Nothing. [Two smaller differences](wrapper-refused-what-the-driver-takes.md) from the plain driver were seen beside it.
