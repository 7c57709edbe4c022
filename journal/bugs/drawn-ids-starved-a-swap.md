# Writers that draw their ids first starved a swap
Status: fixed. Check: `app-drawn-ids-starve-swap`

## Who found it
An independent tester (a model).

## How it showed
Beside four writers that call `nextval` and then `INSERT`, neither cutover nor rollback had swapped the names after 35 s.

## Cause
Only the tries that lock the sequences first can pass such writers. They took that lock by `ALTER SEQUENCE ... CACHE`, which writes the catalog. The swap then found its own change, and gave up as if the user had altered the tables.

## Fix
A swap locks a sequence by giving it the owner that it has, as it does a view. That writes nothing. The lock also stops the sequence's readers, so the steps that stop only writers keep the earlier statement.

The tester's idea was to mark a sequence by its values. That was not tried: `CACHE` also gives it a new file and so a new row in `pg_class`, which two marks watch.

## Test
`NameSwapTest.aTryThatLocksTheSequencesFirstGoesThrough`, for a serial and an identity.
