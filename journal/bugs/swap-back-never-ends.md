# `rollback` exited 0, or was barred, while SQL stayed on the new table
Status: partly fixed. Row: L9. Checks: `swap-rollback-loops-after-new-foreign-key`, `ops-forgotten-amend-bars-rollback`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
After a foreign key was added, the names never went back. After the controllers were restored to before an `amend`, both rollbacks failed. Overlapping writers starved the swap.

## Cause
The key always looked uncarried, so each turn made new functions. Those had yet to list their objects, and the swap compared marks over two different lists.
The swap also refused a shard that was ahead of the controllers, in either direction. And the status knew nothing of the names.

## Fix
Keys are left to the swap, which notes the facts before it takes the mark. The shard's own amendment keeps the higher number. From its fourth turn the swap back keeps its place in the queue.
The status is `rollback`, and busy, until the names are back. A plain rollback now carries a renamed column.

## Test
Four cases of `WayBackTest` (a new key, a lost amendment, the queue, a renamed column) failed without the fix. `CommandsTest.aRollbackIsUnderWayUntilTheNamesAreBack` has the status.

## Cost
`rollback` now waits for a backup, and names it. While the swap insists, the application may wait up to 15 s. A rename holds the lock while the functions are made.

## What is left
A plain rollback exits 3 after a column that `amend` refuses, or a renamed one that the controllers know by name. Both exit 3 after a new materialized view or a renamed table, until that is undone.

## What failed on the way
With the mark mended, a swap tripped over its own work: making functions opens the waiting schema to a backup's role. The mark now leaves that schema out.
