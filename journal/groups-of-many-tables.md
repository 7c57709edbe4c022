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
| Code that gives numbers a fixed width | It read every function, ours too, for each sequence. It is now asked once. | 7.8 s | The same |
| Tablespaces and publications | An `OR` had it scan `pg_class` | 3.3 s | The same |
| The database's encoding | It was asked for each table | 2.0 s | The same |
| Checks on a sequence's columns, in the rehearsal | The statistics were those of an empty database | 3.7 s | 1.6 s |

The start then took 44 s. Some of that gain was a quieter machine: making the tables, which did not change, went from 12 s to 5.

## A session
| After one update of each table | Before | After |
|---|---|---|
| Before cutover | 41 MB | 41 MB |
| After cutover | 148 MB | 84 MB, once an action's trigger returns at once if the key is unchanged |

## What is left
Each look at a store sums up the catalog's row versions, which takes about 45 ms at this size, and a look does it several times. Each commit after cutover reads all 500 sequences, in 2 ms.
Reading only those that the transaction has locked would miss an id that an earlier one drew.

## A large transaction
200,000 inserted rows took 5.5 s before cutover, and their commit 17 s. No one function takes over a fifth of that. After cutover the insert took 12 s, and was then refused.

Other SQL could go on once the [deposit](depositing-a-backlog.md) has committed, and leave only the writer to wait for the landing. The courier would then need two kinds of waiter. That was not built.
