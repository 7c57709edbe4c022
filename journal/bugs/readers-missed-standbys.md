# Readers on the port did not always wait for the standbys
Status: fixed, but for one request that is under way when the first standby is named

## How it showed
Testers, which are models, showed two ways in which a read gave a commit whose wait had been cancelled, and which the promoted standby lacked.

- With `synchronous_commit = off` as the database's default, no reader waited at all.
- A session that entered just after the names had been cleared kept a gate whose name became valid again when they were set. It never learnt of the standby.

[The earlier fix](block-showed-unconfirmed-commit.md) had also left open blocks, and a session's next error or large result.
Reading the code showed one more: only a result's first row waited, though a function or a wait for a lock can read later rows from later commits.

## Cause
A session remembered whether there were standbys, and a digit in the gate's name was to tell it when to forget. And the reader's own setting decided whether its commit waited.

## Fix
Each request asks with a `SHOW` in its own packet: ahead of its statements, and behind them if it is in a block or is rolled back. `follow_standbys` and the digit are gone.
`await_standbys` raises `off` and `local` to the server's own value, or `on`. It spares only a `local` that comes from the server or the database, since the agents' commits then wait for nobody either.
Later rows wait again, 256 kB at a time, unless the transaction keeps one snapshot. Routers of 0.7 are told to check every commit.

| Not chosen | Why |
|---|---|
| Always wait where standbys are named | An operator who sets `local` to free the writers would stop the readers. |
| Ask a second connection for every error and large result | It would be exact, but every server would pay a login for a duplicate key, and a role's last connection could be taken. |
| Undo a failed block, ask, and fail it again | Exact for errors, but each would take a round trip more and a second line in the server's log. |
| Trust the question ahead for some milliseconds | It only narrows the gap, and by a clock. |

**What is left:** a request that is under way when the first standby is named, and that then fails inside a block, or sends rows before its end. Its session can be asked nothing in time.

## Cost
One `SHOW` a request, two in a block that reads, and one more if the session has made settings. No round trip more.
Where standbys are named, a session's own `off` or `local` no longer spares its commits the wait.

## Tests
`StandbysTest.theFirstOneCountsFromASessionsNextRequest`, `andAlsoIfItIsNamedDuringOne` and `theLaterRowsOfAResultWaitForALaterCommit`, and `CancelledCommitTest.aReadersCommitWaitsUnlessTheAgentsCommitsDoNotEither`.
`StandbysTest.evenIfThatFailsInABlock` is expected to fail.
