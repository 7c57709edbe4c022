# A transaction from before the copy found a replaced table empty
Status: fixed on the primary. Row: none. Checks: `core-old-snapshot-finds-table-empty`

## Who found it
An independent tester (a model).

## How it showed
A REPEATABLE READ report read another table, and stayed open through a whole drafted `SET NOT NULL`. After contract it counted 0 of 100 rows, updated none, and committed.

## Cause
The name led to the new table, whose rows the copy had written after the report's snapshot. The report held no lock on either table, so contract did not wait for it.

## Fix
Before a new table takes an old one's name, contract waits for the database's transactions whose snapshots may be older than the verdict, and `status` names them (`OlderSnapshots`).
The verdict is the bound, and not the copy, because a repair or a mended misfit also changes the new table alone.

## Test
`OlderSnapshotsTest`, which fails without the fix.

## Cost
Contract waits for a transaction of that database that has been open since before the last `verify`, even one that will never touch the table. It holds no lock meanwhile.

## What is left
This fix missed standbys, imported snapshots and corrected misfits. [A later one](older-snapshots-passed-a-swap.md) covers those, and keeps no list.

## What failed on the way
`backend_xmin` alone will not do: one long writer in any database makes every new snapshot look old, and a busy database would never contract. So the first list for a
verdict is stored, and only those transactions are waited for. The test has such a writer.
