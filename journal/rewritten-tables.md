# A rewritten table looks empty

**Problem.** `ALTER TABLE ... ADD token uuid DEFAULT gen_random_uuid()` writes every row anew, under the ALTER's own transaction id. A snapshot
from before its commit sees none of them. An ordinary statement is safe, because it locks its tables and then takes its snapshot. Our
STABLE functions have their caller's snapshot, taken before they wait for the lock. Reads gave 404, and couriers sent the other store deletes.

**How we know.** `RewriteTest` holds a rewrite open, starts a call, and commits once the call waits. Without the fix, 8 of its 10 cases
failed. Rewriting one partition is enough.

| Option | Why not, or why |
|---|---|
| A VOLATILE wrapper that locks, for each entry point | Entry points call each other, and a wrapper in the middle would split their one snapshot. An index's functions are stored, so they would need an upgrade. It does nothing for a writer at REPEATABLE READ. Not built. |
| The agent sends a locking statement before each call | Looks and fence steps must not wait for a table, so it needs a list of exceptions. Older functions lack what it would call. Not built. |
| **A guard in each STABLE function that names a table** | `Rewrites` adds it to the generated text, so no template can forget it. It locks, and fails if the snapshot's `pg_class` row names another file than the table now has. The agent then repeats the call behind `lock_tables()`, which cannot fail that way. |

The comparison is in an IMMUTABLE function, so it runs only when the guard is planned, and every rewrite has it planned again. At each
call there remains a statement that takes locks which the function would take anyway.

A plain retry would not do: under a loop of rewrites, the next one takes the lock between two tries. Our triggers lock first, since nobody
would repeat a writer's statement. At REPEATABLE READ that is too late, and the writer gets `40001`. It gets that after a `VACUUM FULL`
or a new partition too, which the guard cannot tell from a rewrite.

**Cost.** Medians in microseconds of 600 lone calls at the store's interface, without and with both the guards and
[the row trigger for subscriptions](beside-replication.md), taking turns in one process. Three rounds, `fsync` off, on a shared machine at a
load average over 100.

| | Routed read | Routed write | Plain `UPDATE` |
|---|---|---|---|
| One table, no migration | 212/212, 177/186, 151/156 | 388/401, 375/383, 331/344 | 134/143, 135/144, 129/139 |
| The same, in a split | 291/274, 111/114, 203/207 | 888/960, 1099/1216, 1398/1479 | 465/512, 419/464, 353/382 |
| Two partitioned tables, no migration | 104/109, 133/143, 121/128 | 752/769, 496/503, 526/555 | 278/289, 368/394, 275/299 |
| The same, in a split | 130/136, 216/230, 179/173 | 1443/1540, 873/932, 1402/1461 | 684/757, 563/640, 675/756 |
