# A large wrapped statement committed, and was told that its outcome was unknown
Status: fixed. Row: new. Checks: `client-wrapper-large-statement-unknown`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With no fault, an `UPDATE` of 400,000 rows during a move got `08007`, and the next statements on other rows got `40001`.

## Cause
The agent gave the same 503 for a store that is down and for one that is working through a backlog, and the wrapper gave up on either after 5 s.

## Fix
If the other store or the index has taken something while a settle waited, and is not failing, the agent answers 503 `backlog`. The router passes that on, and the wrapper asks again, for up to 10 minutes. Earlier clients see a 503 as before.

## Test
`SettlingTest.aBacklogIsWaitedForBeyondTheTimeForRetries` failed without it. So did `LinkConfirmerTest` and `IndexConfirmerTest` for the agent, and `MoveTest.aBacklogIsNamedSoThatTheWrapperAsksAgain` for the router.

## Cost
A wrapped call can wait that long behind another's backlog.

## What failed on the way
Nothing.
