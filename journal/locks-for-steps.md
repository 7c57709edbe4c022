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

## Chosen by reasoning
- **Autovacuum** gives way only to a request that has waited a second, which a 25 ms try never has. So each step first takes SHARE UPDATE
  EXCLUSIVE, which holds up no reader or writer, with a long timeout.
- **Two tables cannot be locked at once.** A transaction that holds the second and wants the first defeats a step, and more patience only
  makes it wait. So the order alternates, our own calls are drained by an advisory lock first, and patience grows mainly when the holders
  outlive the try.
- **`plan` rehearses on copies** in a scratch schema, because running the plan's SQL on the real tables, even to roll it back, stops
  their writers. A plan that names a table with its schema would pass the copy by, so it gets the real locks, a smaller sample and a note.
