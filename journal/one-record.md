# A lone routed read or write
A shard almost never has a group to commit, yet a lone PUT went through the functions for a set: over ten statements, and five times the
CPU time of a plain `UPDATE`. By `perf`, the largest cost was starting those statements ([baseline.md](baseline.md)).

All figures are a backend's CPU time on PostgreSQL 15, with no flush, on four cores of a machine that others kept busy. The microseconds moved by half
from one run to the next, so compare only within a table or a row. Differences under about 0.1 of a ratio are noise.

## What we built
`write_one` and `read_one` take scalars, and share their rules with the form for a set through the templates. A read is one statement.

| A write to a record that is one row | Statements |
|---|---|
| PUT with no condition | The fence with the boot and the generation; `UPDATE ... RETURNING`; the version |
| PATCH with no condition | One more, which locks and reads the row |
| With a condition, or one that creates | Two more, which lock the row and read its version |

`RETURNING` is the record only if nothing of the user's runs. That is asked when the fence's statement is planned, and a new trigger or rule has it planned again.
Any other write compares its rows and reads them back, as before.

| `bin/bench cost --only adopted` | `routed_write_ratio` | `routed_read_ratio` |
|---|---|---|
| Before, from [baseline.md](baseline.md), on a quiet machine | 4.9, 5.3 | 3.4, 3.4 |
| The new functions, with their 18 SET clauses | 3.10 | 2.99 |
| Settings kept in the session; the agents' looks had become rarer too | 2.59 | 2.09 |
| The body read in line, and no function scan around the call | 2.43, 2.57 | 2.06, 2.08 |
| Only the settings that a call can read are looked at | 2.37, 2.58, 2.40 | 2.04, 2.08, 1.94 |

A second schema, which we did not tune on: a key of text and a number, and a further table. Medians in µs, with the two forms called in turn.

| | Form for a set | For one record |
|---|---|---|
| PUT that changes the root and one of three child rows | 2,142 | 1,805 |
| PATCH of a root field | 1,581 | 1,062 |
| The same with 20,000 child rows | 144,581 | 63,351 |
| PUT that changes one of 20,000 child rows | 121,357 | 102,730 |

Only the changed rows are written. A large record stays costly because the reply holds all of it, and a PUT sends all of it.

## Settings
| µs, where a plain `UPDATE` took 301 | |
|---|---|
| 18 SET clauses | 848 |
| Three clauses and the rest from the session | 816 |
| Three clauses, and a look at ten settings | 861 |
| No clause, and a look at twelve (chosen) | 826, 785 |
| No clause, and no look | 798, 777 |

Setting them once at login, with no look, is the cheapest. But the search path is each dataset's own, and a user's trigger can leave a setting in the session:
`bytea_output` would then change other records' replies. So a call compares, and sets them all if one differs. Behind a pooler that happens in every transaction,
so there this saves nothing; we did not measure it.

## Designs that were no better
Hand-written functions for a PUT alone, with no conditions, no checks of the body and no settings, show the floor.

| Ratio to a plain `UPDATE`, in one run | |
|---|---|
| `write_one` as first built | 3.06 |
| Three statements | 2.26 |
| The fence inside the `UPDATE` | 2.27 |
| One statement, by `WITH` | 2.34 |
| Only the locks and the `UPDATE`, with no fence and no version | 1.82 |

We had guessed that fewer statements would always win. It is their plan nodes that cost, so merging them gains nothing. And **1.7 is out of reach for a function of this kind**.

By `perf`, while it still looked at all 18 settings, a PUT spent 38% in its three statements (12% in starting them), 9% in preparing PL/pgSQL's expressions, which it does anew in each transaction, 9% in
the commit, and 15% in the socket and the wait. Leaving out our triggers' conditions would save about 0.15 of the ratio, and the boot and the generation 0.14. Both are needed.

## Groups
| µs for a group of | 2 | 4 | 8 | 32 |
|---|---|---|---|---|
| The form for a set | 2,000 | 2,111 | 2,587 | 4,627 |
| A loop over the form for one | 1,446 | 1,779 | 2,407 | 5,128 |

A loop wins for a few writes to one-row records, and loses where groups are large, which is when a shard is short of time. The form for a set stays, and also serves
batches and agents of the earlier release. An agent that finds no `write_one` uses it too, and asks again after ten seconds.
