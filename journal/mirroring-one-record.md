# Mirroring one record
## Problem
Nearly every write is of one record, and it went through the functions for a set: arrays of one element, a join under three aggregates, a join on
`ctid` to write one row, and five calls. That more than doubled the cost of an `UPDATE`. A change to one of 20,000 child rows cost about 200 ms.

Every figure here is from a shared machine whose speed varied twofold, with PostgreSQL 15 and no flush. Compare within a table.

## Designs for the lone write
Prototypes in PL/pgSQL, each on its own connection, called in turn with 2 ms between calls, so that caches are cold as they are under real traffic. A record has 12 periods, of
which one or two change. A figure is the backend's CPU time in µs over 600 calls, less that of the same `UPDATE` with no mirror. It is good to about 25 µs.

| | µs |
|---|---|
| The functions for a set | 540 |
| One function, with the same join and statements | 415 |
| The same, with a plain statement for each row that differs | 345 |
| No join: both sides sorted into arrays, and merged in a loop | 395 |
| One statement, a `DELETE` in a CTE and an upsert | 385 |

The upsert is no general answer anyway: it needs a unique index on just our identity, and fires a user's insert triggers for rows that exist.

Then each step alone, over 900 calls:

| | µs |
|---|---|
| The call, its subtransaction and two settings | 32 |
| Mapping the record to rows; reading the rows that are held | 66; 45 |
| Both and the join: under three aggregates; in a loop over its few results | 153; 110 |
| Both, sorted and merged in a loop | 177 |
| Reading the record back | 119 |

**Chosen:** the join in a loop, a plain statement where one row differs, and the read-back with the look for a misfit in one statement. The pieces are the
templates of the form for a set. At any error the short form undoes its work and calls that form, so only one place decides what a misfit is.

**Wrong guesses.**
- *The hash table is the cost.* The join adds nothing measurable to reading its two sides. The aggregates did, and a loop in PL/pgSQL costs more than either.
- *The rows that were held follow from the record before.* Mapping that record costs more than reading them, and the read-back needs their pages anyway. It would also trust
  rows that were tampered with, which any write of the whole record now mends.
- *The subtransaction and the look for a misfit matter.* They were 5 and 16 µs, within the noise. The first must stay in any case, to keep values out of the error.

## The way back
It built the record from the new tables twice. If the old tables give back the very bytes that were stored, and the record has all their columns, then no shared
column has changed, and the comparison of raw rows shows that the new tables have not. The second reading is then left out.

## Large records
CPU time in ms for one SQL `UPDATE` in a record of 20,000 child rows. Each cell is the median of seven, with the worst, taken in turn.

| | Before | After |
|---|---|---|
| A child row, where the plan only retypes | 18 (25) | 1 (1) |
| The root row, likewise | 16 (18) | 1 (1) |
| An element of a JSON column that is being split (30 with no migration) | 96 (160) | 91 (156) |
| Another column of that row | 93 (142) | 88 (127) |
| A row of the new table, back into that column | 187 (291) | 81 (149) |
| A child row, through a plan's SQL to another table | 173 (190) | 126 (144) |
| The same, back | 349 (398) | 166 (256) |

- Where a plan only alters tables, we wrote the mapping, and know that it goes row for row. So an `UPDATE` of one row is mirrored and read back alone. That the new row exists
  shows that its record is copied and is no misfit. For a record of five lines this took 1,277 µs against 2,280.
- A child table's JSON array was built three times over, by `to_jsonb`, by taking the key out and by `jsonb_agg`. Building it once took 27 ms against 77 (wall time, the median of three).
- **With a plan's own SQL the cost still grows with the record.** Of 132 ms forward, loading took 35, comparing 35, and the plan's `record` query 53. Checking only the
  changed elements needs proof that both queries treat elements one by one, and keep their order. Skipping a write that changes no mapped field needs proof that `record` only passes the other fields
  on. Either would rest on reading the server's plans as text, and neither was built.

On a busy machine, mirroring a write to a record of 20,000 child rows took 80 to 170 ms.

## The read after cutover
One statement holds both layouts' queries, and starts both. With only the right one, a read after cutover took 669 and 637 µs against 704 and 647, and with the fence
in a statement before it, 685 and 622. The rest is the plan's own query. Before cutover the gain would be 50 to 80 µs. But the fence must come from the
record's snapshot, so the caller would have to guess the authority first. Not built.

## With everything else
`bin/bench cost --only split` on four cores, in turn. `45be22bf` also has the shorter routed write and triggers. On a quiet machine the release's first two ratios were 7.5 to 8.0 and 5.1, so the load
flatters both rows.

| Ratio | `mirrored_write` | `sql_mirrored_write` | `cut_over_write` | `cut_over_read` |
|---|---|---|---|---|
| `bf7bdb2` | 6.3, 6.2, 6.3 | 4.1, 4.0, 4.1 | 6.1, 5.7, 6.3 | 4.1, 4.1, 3.8 |
| `45be22bf` | 4.3, 4.0, 3.9 | 3.8, 3.3, 3.6 | 4.2, 4.4, 4.0 | 2.8, 2.5, 2.7 |
