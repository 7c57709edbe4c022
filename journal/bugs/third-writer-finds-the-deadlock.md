# A third writer finds the deadlock between two layouts
Status: fixed. Seen once, in `PlainSqlIT`, at a load average of about 115.

After a cutover, one writer holds an employee's row and mirrors into a pay period. Another holds that pay period and waits for the employee. Our short lock timeout usually
ends this with `40001` before PostgreSQL looks for a deadlock. But a third writer that has queued for the employee for a second looks earlier, finds itself in the cycle, and gets `40P01`.

## The first answer, which was wrong
The manual gives both codes for meeting a writer of the other layout, so the test was made to retry `40P01` too. That eased a test which had found a fault.
It needs no third writer and no load: it is enough that the old layout's writer has waited for half a second when the other begins to wait.

## Fix
A writer of the new layout that finds the root held first looks at the server's waiters. If one waits for it, or will look for a deadlock before our timeout ends, it does not join the queue.
It asks with `SKIP LOCKED` every 2 ms until its 500 ms are up, and the server sees no cycle. `PlainSqlIT` is as it was before.

| Other option | Why not |
|---|---|
| Always ask, and never queue | On a busy record the askers would starve behind those who queue. |
| Take every free root at once, and wait for the rest | Two writers of the same records would take them in different orders. |
| `NOWAIT` in a subtransaction | Each write would spend another transaction id. |

## Cost
One read of `pg_locks` for each root that is found held, and a statement for each root where there was one for all. Not timed.

## What is left
A transaction that holds one record and then queues for another's row in the new table waits as plain SQL does, and can still be in a cycle.

## Test
`TwoLayoutsWritersTest.aWriterOfTheOldLayoutThatIsAboutToLookForADeadlockFindsNone`. Without the fix the old layout's writer was the victim.
