# The wrapper lost a session's state, or left it for the next borrower
Status: fixed. Row: L15. Checks: `wrapper-schema-left-in-pool` `wrapper-settings-left-in-pool` `wrapper-session-lost-in-silence` `write-setting-named-at-run-time` `wrapper-lastval-after-handoff` `wrapper-rollback-starves-pool` `client-wrapper-function-setting-missed` `wrapper-schema-stays-in-manual-commit` `wrapper-function-setting-dropped` `wrapper-many-functions-close-connections` `wrapper-strangers-temp-table-closes`

## Who found it
Independent testers (models) of the wrapper and of writes.

## How it showed
After a handoff a connection went on without its role, time zone, tenant or lock, and with a real table in the place of a temporary one. The session that it left went back to its pool with them. `lastval()` gave another borrower's id. A `setSchema` just before `close()` never reached the pool. After a rollback, workers whose idle statements still held their first session could get no second one.

## Cause
The wrapper knew only what the application's SQL text showed, and never asked or cleaned a session. Its pattern for functions' bodies also took any later `, true)` for `is_local`.

## Fix
There is one way to leave a session. The wrapper asks it for its roles, its built-in settings, its locks, channels and temporary objects. Settings follow, apart from those that the pool's first session already had, and the rest closes the connection with 08003. The server lists no custom setting, so their names come from `DO` blocks and functions' bodies. If a function that the connection may have run (by name, at any depth, or as a trigger or default) computes a name, that is 08003 too. A used session is then cut, so that its pool drops it, and the next one forgets its sequences.
A session that statements still hold is used again if the authority comes back. `close()` first applies the setters that are still owed.

## Test
`PooledSessionsTest`. All of its cases for this failed before, but for `whatAPoolSetsStaysWithItsStore`, which guards against carrying too much.

## Cost
A connection that lives through a handoff costs about six more round trips and a login. If the session that it leaves is silent, it waits 2 s. A connection that has a temporary table is closed at a handoff. None of this was measured.

## What failed on the way
Carrying every setting whose source is the session would have brought one pool's `search_path` to the other store. Releasing idle statements, to give their session back, would not have helped one whose result set is never closed.
The fix's tester (a model) found that with auto-commit off a last `setSchema` was still dropped at `close()`, and that a kept `CopyManager` did not see it. Both now have a case.
It also found three bugs that the fix had caused:
- A pool's first session may have served others, so a function's `search_path` was taken for the pool's. It now follows if the connection may have run a function that names it. Quoted function names were misread too.
- Following calls downwards from every trigger took 0.5 s of the server's time with 1,000 functions, and 40 connections at once ran out of their 2 s. The search now starts at the few functions that touch a session, and goes up to their callers. Only the check shows this one, since a test may not be timed.
- Any temporary table closed the connection, even an empty one that the pool had made. Now only one does that has rows, or hides a real table.
