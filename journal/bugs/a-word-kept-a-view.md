# A word in a function kept a view, and `rollback --all` never ended
Status: fixed. Row: none. Check: `oper-view-name-bars-rollback-all`

## Who found it
An independent tester (a model).

## How it showed
A whole database had a view called `links`. After an `amend` or an upgrade, its removal failed for ever, since that view stayed and its table could not be dropped.

## Cause
An object stays if a younger function of somebody else's has its name as a word. The schema of the functions that applications call was missing from the list of ours, and an
amendment makes them younger than the view. A user's function with that word would have done the same.

## Fix
That schema is on the list. No word keeps a view or an index, since they rest on tables, which never stay.

## Test
`WholeDatabaseTest.aWordOfALaterFunctionKeepsNoViewAndOneOfOursKeepsNothing`.

## Cost
None.
