# The wrapper's replay of a session's user reset its role
Status: fixed. Row: new. Checks: none

## Who found it
It was suspected from reading, and a developer (a model) reproduced it.

## How it showed
A connection ran `RESET ROLE`, `SET SESSION AUTHORIZATION` and `SET ROLE`, and its session was then lost. On the next one, `current_user` was the session's user and not the role,
so its statements ran with other rights and row policies, and nothing said so.

## Cause
Settings were replayed in the order in which the connection had first named them, and a change of the session's user resets the role. A handoff hid this:
the wrapper reads the session that it leaves, and replays a second time, when only the role differs.

## Fix
The role is replayed after the session's user. Other settings keep their places, since making them may take the rights of either.

## Test
`LikeTheDriverTest.aRoleOutlastsTheReplayOfTheSessionsUser`, which failed without the fix where the session is lost.

## Cost
None.

## What failed on the way
Nothing.
