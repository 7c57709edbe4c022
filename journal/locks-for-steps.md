# Taking locks without hurting the application
## Problem
Expand, attaching the foreign keys and contract need table locks, and every writer queues behind a request for one.

## What went wrong
1. **Deadlocks at expand.** The first demo under load logged 3 to 30 on each shard, and expand took 14 s. A plan's `CREATE TABLE` takes
   SHARE ROW EXCLUSIVE on the parent of a foreign key, and setting that key aside then needs ACCESS EXCLUSIVE. A writer that already held
   a row lock was caught in between. The strong lock is now taken first. My guess had been that a short `lock_timeout` made any order
   safe; the server detects this kind of deadlock at once, without waiting.
2. **A stall of 160 ms at expand.** The server's log showed calls waiting 106 to 110 ms on shards whose agent had not run the rehearsal,
   while clients of the other shards waited 34 ms in that moment. Under the lock, a cold JVM and a cold session were reading the catalog to learn
   what the plan's SQL had created.

| Change | Wait in the server's log | Longest wait of a client during `start` |
|---|---|---|
| None | 110 ms | 88 to 249 ms in 3 runs |
| Run the same steps on empty copies first, and take the lock only with the plan's SQL | 20 ms | 95 ms in 1 run |
| Also retry in the agent a call that met the replaced functions, and build the rare replies' codecs at start-up | | 27 to 72 ms in 10 runs |

Doing all of it in one server-side script would be shorter still, but the checks that refuse a bad plan would then come after the commit.
The locked time still grows with the size of the catalog, which is read once under the lock.

## Making the tables with no lock
The throttle's log showed writers still stalled for 40 to 90 ms at this step on a slower machine, which is most of what a p99 allows in
10 s. I had blamed the catalog queries. With every statement logged, they were 10 ms of a 53 ms lock, and the plan's own `CREATE TABLE` was
29: the server flushes each new index's file, and the disk was busy.

| Option | |
|---|---|
| One server-side script | Saves the round trips, not the flushes. Not built. |
| Create in a scratch schema, then `SET SCHEMA` | Loses the real schema's default privileges, and each kind of object moves differently. Not built. |
| Point each `REFERENCES` at an empty copy of the parent | The keys are set aside at once anyway, and are stored with the real parent's name. Built: `StandIns`. |

If the SQL locks an old table all the same, or a key stays on a copy, the attempt is rolled back and the locked way above runs.

## The application as a deadlock's victim
We had thought that a wait under the server's `deadlock_timeout` of 1 s made us the one to yield, and then let it grow to 2.4 s on slow machines. A session
looks for a deadlock once, and is the victim of what it finds. `DeadlockVictimTest` got `40P01` in the application in all four of its cases: two tables or two partitions, and

- a transaction that comes after our own check has passed, and makes its check while we still wait;
- one that queued while we waited for the first table. `lock_timeout` begins again for each table, so by our reading 800 ms allows this too.

| Option | |
|---|---|
| Go back to 800 ms | Leaves the second case, and the slow machines that needed more. |
| `NOWAIT` for all but the first table | A second table that is always in use is never won. Not built. |
| One deadline for all the tables | Two tables with transactions of 500 ms each would not fit in it. Not built. |
| A deadline of 0.8 of `deadlock_timeout`, renewed when `pg_locks` shows that nobody who waits for us holds what we still need. **Chosen.** | The first table keeps the long wait, since a queue behind a mere request is reordered and has no victim. A usual try of 25 ms never reads `pg_locks`. |

Not covered: a transaction that was already waiting for another one's row when that one began to wait for us; a session with a shorter `deadlock_timeout` than
the agents'; and a lock that the step's later statements ask for just as a waiter makes its check.

## Chosen by reasoning
- **Autovacuum** gives way only to a request that has waited a second, which a 25 ms try never has. So each step first takes SHARE UPDATE
  EXCLUSIVE, which holds up no reader or writer, with a long timeout.
- **Two tables cannot be locked at once.** A transaction that holds the second and wants the first defeats a step, and more patience only
  makes it wait. So the order alternates, our own calls are drained by an advisory lock first, and patience grows mainly when the holders
  outlive the try.
- **`plan` rehearses on copies** in a scratch schema, because running the plan's SQL on the real tables, even to roll it back, stops
  their writers. A plan that names a table with its schema would pass the copy by, so it gets the real locks, a smaller sample and a note.
