# A transaction that was told to run again had already emptied another table
Status: fixed. Row: none. Checks: `wrapper-undone-keeps-truncate`

## Who found it
The tester of the clients (a model), at 8ff4ad2c.

## How it showed
After a move's cutover, a wrapped job ran `INSERT INTO claim SELECT * FROM inbox; TRUNCATE inbox`. The old store had a row locked, so the insert was undone and the job got `40001`. It ran again as told,
and the rows were in neither table. `DROP TABLE`, and a `DELETE` in a temporary table, did the same.

## Cause
A transaction that changes more than the dataset must get `08007` when it is undone. `end_undoable` told that by its locks, but looked only for `RowExclusiveLock` on lasting tables that were still in the catalog.

## Fix
`has_changed_more` also counts temporary tables, large objects, refreshed views, and every exclusive lock on a relation or another object, dropped ones included.

## Test
`WholeTransactionTest.aTransactionOfWhichAPartStaysIsNotCalledUndone`, which failed before the fix.

## Cost
A lock does not say whether anything changed. An undone transaction that has only locked another table, or written a temporary one that is emptied at commit, now gets `08007` in place of its rejection.

## What failed on the way
At first every temporary table counted, so a job that staged its rows in one stalled its link behind a locked row (`wrapper-temp-table-stalls-link`, by the fix's tester, a model). One that the transaction
has made no longer counts (`butATemporaryTableOfItsOwnMakingIsNoSuchPart`).
