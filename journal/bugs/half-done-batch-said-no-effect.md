# A batch that was committed in part was said to have had no effect
Status: fixed. Row: L4. Check: `api-half-done-batch-says-no-effect`

## Who found it
An independent tester (a model).

## How it showed
`executeBatch` of 5,000 inserts in auto-commit mode met a cutover, and threw `NotAuthorityException` with 2,295 rows stored.

## Cause
The driver sends a Sync every few hundred statements, and each commits. The data source renamed the last part's failure, and hid the update counts.

## Fix
If the update counts show a committed part, a code that promises no effect becomes a `BatchUpdateException` with `08007` and those counts.

## Test
`SwitchbackDataSourceTest.aBatchThatHasBeenCommittedInPartIsNotSaidToHaveHadNoEffect`.

## Cost
None.

## What else was weighed
Running the batch in one transaction was dropped: after cutover a transaction may write 20,000 records, so a longer batch that works today would be refused.
