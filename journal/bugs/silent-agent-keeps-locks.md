# A silent agent kept the application's tables locked
Status: fixed. Row: H3. Checks: `stall-half-sent-step` `stall-amend-rehearsal` `stall-paused-agent-reply` `stall-slow-link-taken-for-silent`

## Who found it
Torture's seed 9761 stalled on it. An independent tester (a model) of stalls found the cause.

## How it showed
An agent lost power while it sent a step or rehearsed an `amend`, or was paused while a large reply came. Its session kept its locks for as long as the connection lasted, and the other agent timed out on them for good.

## Cause
A session with half a request, or an unread reply, is `active`. The limit on idle transactions does not apply to it, and `statement_timeout` is not looked at while it waits for its client.

## Fix
Each agent lists, once a second, the sessions of ours that are active and wait for their client. It ends one that it has seen five times in the same statement if somebody waits for its locks, and else 60 times. The same role may do so, with no further right.

## Test
`SilentSessionsTest`, seen to fail before. It also shows that another application of the same role is left alone.

## Cost
One small query a second from each agent to each database that it uses, and so one connection that stays open. A request or reply that takes that long on the wire is cut too.

## What failed on the way
The first form ended every such session after 5 s. The fix's tester (a model) showed that an 8 MB record then never crossed a link of 8 Mbit/s.
With only one agent, and that one silent, nobody ends the session until it returns or TCP gives up.
