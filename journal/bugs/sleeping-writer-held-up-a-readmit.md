# A direct writer kept a restored old store closed for a minute
Status: fixed. Found by an independent tester (a model), in `stress-waiting-writer-holds-up-readmit`.

## How it showed
An old store was restored while direct SQL kept retrying. An unrelated record was served again after 61 s, against under 1 s without that writer.

## Cause
A writer [waits for a readmit](readmit-fails-direct-sql.md) in a loop around `pg_sleep`, holding the fence lock and its rows. The readmit needs the first to raise a floor or to close another link, and the rows to land a lost write.
The server sees no deadlock in a sleep, so only the minute's end broke it.

## Options
| Option | Verdict |
|---|---|
| Sleep without the locks | The trigger runs after the row is locked, and a transaction cannot give a lock back. |
| Fail the sleeper once anyone waits for it | Two direct writers of one row would fail each other at each readmit. |
| Fail it once an agent waits for it, directly or through other sessions | Taken. It gets `40001`. |

A writer that the open store would refuse is now refused before it sleeps. Raising the floor waited 20 ms for its lock, which is too short for several sleepers to notice. It now waits 2 s where no slice is open.

The other sleeps in our SQL end within 3 s, or hold nothing that the awaited step needs.

## Test
`DirectSqlTest.butItGivesWayToAReadmitThatNeedsItsLocks` and `whereItIsRefusedItWaitsForNoReadmit`. Both failed without the fix.

The first of those failed once under load. It took any advisory lock in the database for the writer's, so the floor could be raised before the writer had come to the fence. It now waits for that session's fence lock.
