# Making a routed write cheaper again
[A round of fixes](cost-of-the-fixes.md) had taken a lone write to 3.1 plain `UPDATE`s when adopted, 6.4 in a split, and 8.6 and 12 in a move. Two costs also grew with the schema: a patch of a counter wrote
281 times the WAL beside a value of 100 kB, and 500 partitions made a write 20 times as dear as 5.

The times here are the servers' CPU time, or `track_functions`' own time of a function, on PostgreSQL 15 at a load of 50 to 120 on 32 cores. Each is one run, so they rank causes and little more.
The floor for a function that checks a fence and raises a version is [about 2.25](one-record.md#designs-that-were-no-better).

## Large values
The server leaves a value where it is only if the new row has the old row's pointer. Ours had the same bytes, read out and given back.

| Option | Verdict |
|---|---|
| Name only the changed columns, as is done beside a user's trigger | That statement is planned each time. |
| Set each column that can be large to `CASE WHEN` it is the same `THEN` the row's own | Taken, in requests and both mirrors. The WAL is that of a small record, in both stores and on both sides of cutover. |

## Partitions
The guess was that only the update's planning grew with them. That was the largest part, and not all.

| After | A write's ms with 5; with 500 | A read's |
|---|---|---|
| The update names its rows' partitions | 3.06; 11.7 | 0.53; 1.72 |
| No `tags_stand` without a condition; the row lock is planned for its key; the guard against rewrites opens no partition | 2.43; 10.7, and 6.0 in a second run | 0.42; 1.10 |
| A round of one key has that key in a variable | 2.30; 5.83 | 0.44; 1.32 |
| So has each key of a group of reads | 2.03; 3.81 | 0.44; 0.72 |

A cached plan prunes before it opens partitions only if its key is a parameter. With a key from `unnest`, or with `FOR UPDATE`, it opens them all. A tenth of the calls were groups, and took half of the time.
What is left is that a cached plan locks every partition, about 0.6 ms for 500. Planning every statement for its key would end that, but would also ask again all that we have the planner ask once. It was not built.

## Statements that were not needed
| Found | Change |
|---|---|
| Every write but a bare one to a single row called `tags_stand`, which reads the catalog: 2.6 ms with 500 partitions. Its guard was null without a condition, and `AND` goes on past a null. | `IS TRUE` |
| After a move's cutover, each seal read `pg_locks`: 417 of about 3,400 µs in our functions | A lone write's version has a `cmin` that counts the statements which wrote before it. If those are only ours, no other table was written. |
| A condition that the planner answers still starts an executor. A mirrored write had five. | One is left. The others ride in statements that run anyway. |
| `without_entry` named its arguments several times, so it was not put in line, and was planned in each transaction | One `regexp_replace` |

The last two were not timed by themselves.

## What failed, and what is left
- Casting a lone call's key in line would save a call of about 20 µs. But an error in that function is how a bad key is told from a bad body, and `OneRecordTest` failed.
- `has_orphan` could look at the slots before the fences, and mostly stop there. But a slot from before a dump may hold a transaction of the future, which is an error to ask about.
- After cutover a lone write still travels as a parcel for a set. In µs: `pack` 451, `has_orphan` 215, `enter_as_mirror` 228, `unpack` 200 and `set_versions` 126, where `pack_own` takes 54 before cutover. A parcel of its own is the next step.
- Why an agent's threads wait for a processor while cores are idle was not looked into.
