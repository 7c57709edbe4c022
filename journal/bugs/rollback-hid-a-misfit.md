# A rollback took a record from searches without a word
Status: fixed. Row: R2. Checks: `search-rollback-hides-write`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
After a cutover, a record was written that only the new mapping could hold. After the rollback no search found it, and nothing had said so.

## Cause
A migration's status showed only its own layout's misfits.

## Fix
After a cutover the status has a note that names the old layout's misfits, and every rollback's reply repeats it. The rollback is not refused: the
record is whole in PostgreSQL, and a rollback must always be possible.

## Test
`IndexesTest.aRollbackNamesWhatTheOldLayoutCannotHoldAndGoesAhead`, which failed without the fix.

## Cost
None.

## What failed on the way
Nothing.
