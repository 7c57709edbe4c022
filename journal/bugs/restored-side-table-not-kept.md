# After a restore in one transaction, rollback --all dropped the rows of a side table
Status: fixed. Row: new. Checks: `operator-restored-dump-loses-side-table`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A plan made a table beside its layout, and the application wrote it. After `pg_restore --single-transaction`, `rollback --all` dropped it and kept no row.

## Cause
Rows of the transaction that made the table were taken for the plan's own. Such a restore makes every table and row in one.

## Fix
If that transaction also made our table of versions, which `adopt` made earlier, every row is kept.

## Test
`OnlyCopyTest.afterARestoreInOneTransactionItKeepsAllOfThem` failed without it.

## Cost
Rows that the plan itself put there are then kept too.

## What failed on the way
Nothing.
