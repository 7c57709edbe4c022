# A group of 500 tables

## The problem
A group's cost should grow with its rows. Yet 500 tables of 200 rows, each with a sequence, an index and a cascading key, took 93 s from `start` to verified, of which the copy was 4.
A session that had updated each table once held 148 MB after cutover, against 15 MB with no move.

All figures are of single runs on 7 cores of a busy machine, with PostgreSQL 15. The servers' logs of slow statements gave the breakdown.

## The start
The guess was that Java, or the making of triggers, took the time. A profile of the agents found next to nothing. `plan` asked the catalog a question for each table or sequence, and most questions read every table.

| Question | Why it was slow | Before | After |
|---|---|---|---|
| An object's definition | It listed the columns of all tables, to pick one's | 7.4 s | Too quick for the log |
| Code that gives numbers a fixed width | It read every function, ours too, for each sequence. It is now asked once. | 7.8 s | Too quick for the log |
| Tablespaces and publications | An `OR` had it scan `pg_class` | 3.3 s | Too quick for the log |
| The database's encoding | It was asked for each table | 2.0 s | Too quick for the log |
| Checks on a sequence's columns, in the rehearsal | The statistics were those of an empty database | 3.7 s | 1.6 s |

The start then took 44, 39 and 46 s. Some of that gain was a quieter machine: making the tables, which did not change, went from 12 s to 5.

## A session
The server compiles and plans a trigger's function again for each trigger. These are a session's megabytes after one update of each table, as each change was added.

| Change | Before cutover | After |
|---|---|---|
| None | 41 | 148 |
| A key's action returns at once if the key is unchanged | 41 | 84 |
| That test moves into the trigger's `WHEN`. In the same run, the triggers had begun to keep their plans, for speed. | 93 | 115 |
| They keep those of only 64 tables | 59 | 80 |

Of the last 80 MB, 16 are the catalog's cache, and 16 the 500 compiled copies of one function.

## What is left
Each look at a store sums up the catalog's row versions, which takes about 45 ms at this size, and a look does it several times. Each commit after cutover reads all 500 sequences, in 2 ms.
Reading only those that the transaction has locked would miss an id that an earlier one drew.

## Beside logical replication
`bin/bench database` moves 100 tables with 2 million rows. In one run on a quiet machine that took 27.3 s, and logical replication 4.8 s. Ten tables with 20,000 rows took 14.5 s on the busy one, in a fleet that had just started, so much of it may not be the rows. It has not been taken apart.

## A large transaction
200,000 inserted rows took 5.5 s before cutover, and their commit 17 s. No one function takes over a fifth of that. After cutover the insert took 12 s, and was then refused.

Other SQL could go on once the [deposit](depositing-a-backlog.md) has committed, and leave only the writer to wait for the landing. The courier would then need two kinds of waiter. That was not built.
