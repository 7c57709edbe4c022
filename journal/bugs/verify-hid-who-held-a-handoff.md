# After `verify`, `status` no longer named the sessions that held up a handoff
Status: fixed. So is [the wait itself](paused-router-held-a-handoff.md).

## Who found it
An independent tester (a model).

## How it showed
A router was paused with a transaction open on its SQL port. A cutover stayed at "handing slices over" for minutes, and `status` named no session.

## Cause
A worker reports what a step waits for only while the epoch and the verification round are those that it began under. But a handoff's step began again only
for a new epoch. The tester had run `verify` meanwhile, so the step went on waiting, and its report counted for nothing.

## Fix
The step begins again whenever its report would no longer count. Each of its parts may be repeated.

## Test
`ShardTargetTest.aHandoffStillSaysWhoIsInItsWayOnceAVerificationIsOrdered`, which fails without the fix.

## What failed on the way
We first guessed that the query for holders missed the gate's. On a fleet with a paused router it named the session, in a cutover and in a rollback,
and `rollback --cancel-blockers` ended it in both. The tester's timeline then showed the `verify`, and with that the name vanished on our fleet too.
