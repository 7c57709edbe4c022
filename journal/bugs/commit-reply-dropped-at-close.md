# The reply to a commit was dropped when its session ended
Status: fixed. Row: L4. Check: `wire-committed-but-told-no-effect`

## Who found it
An independent tester (a model).

## How it showed
`COMMIT; SELECT pg_advisory_unlock(1)` met the handoff that had waited for that commit. The client got only `57P01`.

## Cause
`Replies.close` dropped all that it held, also the replies of transactions that had ended and been cleared.

## Fix
It drops only the replies of the open transaction.

## Test
`NoEffectTest.aCommitIsReportedThoughItsSessionEndsInTheSameRequest`.

## Cost
None.
