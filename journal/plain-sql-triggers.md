# What plain SQL pays for our triggers
## Problem
`bin/bench cost` had an `UPDATE` of an adopted table at 2.9 times a plain one. A `COPY`, an `UPDATE` and a `DELETE` of many rows were at 2.6 together, and
at 16 in a split. The targets were 1.7, 2 and 5. Each trigger changed 17 settings, and ran separate statements for the keys, the boot, the fence and the versions.

All figures are CPU time on PostgreSQL 15, on four cores of a shared machine with a load average of 16 to 80. The "before" figures are those of [baseline.md](baseline.md), so the two were not timed alternately.

| | Before | After | Target |
|---|---|---|---|
| `sql_write_ratio` | 2.9, 3.0 | 1.70, 1.58, 1.80; later, at a lower load, 1.59, 1.52, 1.64 | 1.7 |
| `bulk_ratio` | 2.6, 2.4 | 1.84; later 1.74, 2.23, 1.70 | 2 |
| `bulk_mirrored_ratio` | 13.9, 18.3 | 10.0 (one run, 40,000 rows) | 5, **missed** |
| The same statements on an adopted table of two integers, by a backend's own time | not measured | 3.8, 6.0 | |

`sql_write_ratio` includes the agents' polling, which fell at the same time. With the new triggers alone it was 1.95. On a narrow table the version row costs as much
as the row itself, and its upsert is 4 to 8 µs for each record and statement.

## One row
Throwaway triggers on copies of the table, written in turn by one client, with all backends on one core. Each figure is µs for an `UPDATE`, from one run of 2,000.

| Design | µs | |
|---|---|---|
| No trigger | 125 | |
| An empty statement trigger with transition tables | 138 | |
| It takes the lock and upserts the version, with no fence | 174 | The goal of 1.3 is below this. |
| It also reads the fence and the boot, and checks that this is one row with the same key | 207 | Built |
| That with a sort, for up to 100 rows | 218 | Built, as the second try of each statement |
| That for one row, with one `SET` clause | 225 | Leaving any `SET` clause is dear, so the built one has none, and qualifies every name. |
| That for one row, with the statement trigger's `WHEN` | 219 | Kept. In the function, the trigger depth no longer tells a cascade from our own statement. |
| That for one row, with the row trigger for subscriptions and parents: as it was; as one function; with its catalog query cached in a plan | 236; 232; 219 | The second is built. |
| A row trigger and nothing else | 211 | |
| As it was | 377 | |

**A row trigger alone** is the cheapest whole design for one row, since it needs no second trigger. It starts an executor for each row of a large statement, so it was not taken.
**Caching the catalog query** relies on the table's plans being made again when it gets a parent. We could not show that for a parent with no columns, so the query stays.

Two traps shaped the code. A plan that is kept from a large statement can be costly enough to be JIT-compiled at each later small one, so kept plans have a `LIMIT`, and the large
case is planned afresh. And the row trigger's condition called `current_query()` for each row, which copies the statement's text.

## Many rows in a split
Ms for 20,000 records of 12 periods, two runs each, in turn.

| Design | `COPY` | `UPDATE` | `DELETE` |
|---|---|---|---|
| No trigger | 345, 164 | 237, 155 | 38, 15 |
| Keys in batches of 500, and the usual mirror (built) | 3,460, 2,618 | 2,211, 1,860 | 1,905, 1,311 |
| Hand-written, with whole-statement queries straight from the transition tables | 3,181, 2,742 | 1,838, 1,169 | 527, 350 |
| The same with no round-trip check | 2,114, 2,065 | 908, 877 | 548, 416 |

The hand-written trigger has no fence and no misfits, and never adds or removes a period in an `UPDATE`. Even with no check it misses 5. The rows of a transition table can also be out of date,
if a trigger of the user's has written them again, so the built one takes only keys from there.

Where a record's time goes, from separate statements with no trigger of ours:

| | µs |
|---|---|
| The three plain statements | 28 |
| Inserting 12 periods | 38 |
| **The server's foreign-key check of those 12** | 78 |
| Building the record again for the round trip, after the `COPY` and again after the `UPDATE` | 27 to 40 each |
| The foreign key's cascade | 16 |

Those that no design avoids while the plan has its foreign key come to 160 µs with no round trip and no version, which is 5.7 times the plain statements.

What did change: a deleted row's release compared the rows that it was about to delete, and now only deletes them (115 µs, then 48). Keys come through a cursor, so no array grows with the statement.
The server's own queue of row triggers still does, by one event for each deleted row that a new table refers to.

Not built: skipping the mirror when no mapped column has changed. That needs proof that `record` passes the column through untouched. An index's trigger still runs for each row.
