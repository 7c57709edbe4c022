# Mirroring rows, and not their records
## Problem
Our recipe for widening a key took a Django site from 36 requests a second to 3. One user had 50,000 log rows, and each new one mirrored them all: 94 ms for an insert of 0.6.
Only an `UPDATE` of one row had [a short cut](mirroring-one-record.md#large-records). Apart from that, `pgbench -N` kept 75% of its rate on an adopted table and 41% in a retype's window, for targets of 85% and 60%.

## What a write needs of its record
| Option | Verdict |
|---|---|
| Add short cuts for one `INSERT` and one `DELETE` | An upsert, a batch, a trigger's write and a write to a kept table would still pay. |
| Apply the transition tables to the new table | They are out of date once a trigger has written the row again. |
| Take only each row's address from them, and make the new table hold what the old one has there now | Taken (`mirror_row.sql`). It can be repeated and done in any order, so it also works inside another statement. |

The row form decides nothing. For a misfit, an uncopied record, an orphan, a value that does not come back, or a storing that sets off more writes, it is undone and the record form runs.
The insert under 50,000 siblings now takes 0.69 ms, and under 10 it takes 0.63.

Two things were wrong in the first draft. Once the names are swapped, a partitioned table can hold two rows with one key, and an `UPDATE ... FROM` would have taken either; that was seen by reading.
And we expected a delete from a kept table to wipe its record's new rows, and wrote a fix. Its test passed without the fix, so the fix was dropped.

Splitting columns out of a root has SQL of its own, so its rows do not map one to one. But its cost came from loading kept children that nothing reads. The planner tells which fields a `rows` query
uses, and the mirror now loads null for the others (`UnreadTables`). `EXPLAIN` does not print `VALUES` lists or limits, so a query with those counts as reading all.

`OneRowMirrorTest` counts the rows that 13 forms of write read, under five plans. With both mechanisms off, the first insert read 4,008 to 6,011 rows where 200 are allowed.

These still pay for the whole record: a routed write, whose reply holds it; the first write of an uncopied record; each write of a misfit; a key that has several spellings; and a list that a plan's SQL reads.

## The fixed cost
Throwaway triggers on copies of one table, written in turn by one client with no flush, on PostgreSQL 15 at a load of 30 to 60 on 32 cores. Each figure is the median µs of an `UPDATE` in one run.

| Adopted: each row adds to the one above | µs |
|---|---|
| No trigger | 95 |
| The lock and the version row | 135 |
| The slice's epoch | 145 |
| The check that this is one row, with the same key | 154 |
| The check that the server is admitted | 161 |
| Noting the writer | 176 |
| The statement trigger's condition | 188 |
| The row trigger for parents and subscriptions, with its answer kept in a plan | 209 |
| The same with its catalog query, as it was | 246 |

[Keeping that answer](plain-sql-triggers.md#one-row) had been turned down, because a parent with no columns invalidates no plan. But only a `DELETE` can come through such a parent. So deletes still ask, and the rest do not.

The server parses each trigger's condition anew for every statement, and a mirrored write meets eight. Each is now one call.

By `perf`, a routed write in a split spent 38% in its statements, and about as much in PL/pgSQL around them, which prepares every expression again in each transaction. The common path now meets about 25 fewer.

| `bin/bench cost`, one run each unless two are given | Routed, adopted | Routed, in a split | SQL, in a split |
|---|---|---|---|
| Before | 2.57 | 5.47 | 5.71 |
| Conditions as calls, and no regular expression at a statement's end | 2.68 | 5.30 | 4.51 |
| Fewer expressions | 2.73, 2.64 | 4.60 | 4.57 |
| An agent's session proves itself by its name (medians of three; dropped) | 2.71 | 4.60 | 4.52 |

So a split meets its target of 5. An adopted table gained nothing that this shows, and misses its 2.5.

## What did not pay
| In a retype: from the fourth row on, each adds to the one above | µs |
|---|---|
| No trigger | 80 |
| A hand-written row trigger, with no fence, version or round trip | 109 |
| As built | 341 |
| One `SET` clause for 17 | 316 |
| Two hand-written statements, with the values from the transition table | 281 |
| No subtransaction | 272 |
| No check for loads that went past our triggers | 243 |
| No triggers on the waiting table | 235 |

The two statements were built in general form ([the patch](mirroring-rows.patch)), with the age of the version row as proof that the values are current. That gave 313 against 322, and 287 against 294:
guarding against renamed columns brought back the plan nodes that it had saved. It is not worth a second form. The other rows each give up a guarantee.

Keeping no versions until a router first shows one would save an adopted table about half of what is left. But a read would then have to write, and a restored disk would forget that it had. It was not built.

## Result
`bin/bench retype`: eight clients, as the tables' owner, at scale 2.

| Share of an untouched table's rate | Adopted | In the window |
|---|---|---|
| A quiet machine, with the flush at commit: the median of two runs, and the worse | 90%, 88% | 75%, 73% |
| A busy machine, with no flush, so that only CPU time counts: one run | 71% | 39%, before cutover |

The release's 75% and 41% were not measured by this scenario, so they do not show the gain. On the busy machine, with the flush, the servers' CPU ratio was 1.68 adopted and 3.3 in the window before,
and 1.36 and 3.3 afterwards, in runs too noisy to show less than a third. The quiet machine had 1.24 and 1.78.
