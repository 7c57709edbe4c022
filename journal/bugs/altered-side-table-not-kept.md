# rollback --all dropped the rows of a side table that one transaction had rewritten and altered
Status: fixed. Row: new. Checks: `operator-side-table-rows-taken-for-plans`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A plan made a table beside its layout. A script widened a column of it and gave it another owner, in one transaction. `rollback --all` dropped it, and kept no row.

## Cause
Rows of the transaction that last wrote the table's type were taken for the plan's own. A new owner or name writes the type, and a rewrite writes every row.
[The fix for a restore](restored-side-table-not-kept.md) had covered only one way to get there.

## Fix
That transaction must also be the one that made every table of the plan, which their rows in `pg_depend` show. Otherwise all rows are kept.

## Test
`OnlyCopyTest.aLaterTransactionThatWritesTheTablesTypeAndItsRowsIsNotTakenForThePlans`, also for a table that is made again. Both cases failed before.

## Cost
Once such a table has been altered, the rows that the plan put there are kept too.

## What failed on the way
Nothing.
