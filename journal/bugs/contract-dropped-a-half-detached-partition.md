# Contract dropped a half-detached partition

**Found by** a tester (a model) that tried public reports of other tools' failures.

**How it showed.** A `DETACH PARTITION ... CONCURRENTLY` had been cancelled. Every step of a move passed, and the partition's 300 rows were then in neither store, nor among the kept rows.

**Cause.** Such a partition is left out by a scan of its table and by `pg_partition_tree`, so nothing copied or compared it. `DROP TABLE` takes it along all the same.

**Fix.** `TakenAlong` asks the catalog what a drop would take. A half-detached partition now refuses a plan, is a fault of a running move, and stops contract, at the gate and again under the lock.
`rollback --all` may not wait, so it keeps the rows. A whole database's drop cascades, so it first follows `pg_depend`, and stops at any other table or column, such as an extension's that has a moved table's row type.

**What failed on the way.**
- Listing it among a table's flaws was the first idea. Those also stop the functions from being generated, so an ordinary concurrent detach would have held up an adopted table, and the move's removal.
- A table change was to be only warned. But `CREATE OR REPLACE TRIGGER` does not reach such a partition, so its triggers kept our replaced functions from being dropped. Its plan is refused too.
- A detach that was interrupted during a move then failed every look after `rollback --all`, with "cannot drop trigger". Such functions now wait on the shelf until the `FINALIZE`.
  To drop the table's triggers and make them again would also free them, but would count as a load past our triggers.

**Cost.** One probe of `pg_inherits` in each look at a move's server.

**Test.** `TakenAlongTest`.
