# A user's column took the place of a name in our SQL
Status: fixed. Row: L4. Checks: `operator-verify-blind-with-column-r` `operator-amend-column-named-n`

## Who found it
An independent tester (a model) of the operator's tools. The test below found `_held`.

## How it showed
With a column named `r`, a move's verification passed a record that differed, and contract dropped the right one. With `n` or `o`, `amend` was refused.
With `_gone0`, a delete of several records failed. With `_held`, a move's copy failed once a live write had landed in its chunk. With
`"session_user"`, `"current_user"` or `execute`, a plan was refused as depending on more than its record.

## Cause
In PostgreSQL a column wins over a row's alias, so `r::text` hashed one column and not the record. Under `#variable_conflict use_column` it
wins over a variable too, in any subquery that can see the table. The last case is different: the search for keywords took a column's name for one.

## Fix
A whole row is written `ROW(r.*)`, or `coalesce(n.*)` where the fields' names are needed. The two variables are read in a `WITH`, where no table
is in sight. The search for keywords passes over a word in quotes or after a dot, unless it is called. No name was added to those that `adopt` refuses.

## Test
`ColumnNamesTest` gives a root and a child table a column for each word of the SQL templates, 400 at a time, so it also covers SQL that is added later.
It runs routed and plain writes, a retype with `amend` and contract, and a move with a write during the copy, a misfit and a tampered record.
Five of its six cases failed before the fix.

## Cost
None at run time. The test takes about a minute.

## What failed on the way
The test's first form deleted one record at a time, which takes another statement, and so missed `_gone0`.
