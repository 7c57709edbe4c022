# A table that was renamed into a moving one's place had one copy
Status: fixed, by a refusal. Found by an independent tester (a model), in `app-swapped-table-has-one-copy`.

## How it showed
A migration built a table's replacement, and swapped their names. After a restore of the old store, ten acknowledged transactions had lost their rows in it.

## Cause
Our triggers went with the earlier table. The later one was taken for a member by its name, so it was not kept as a new table either.

## Fix
The port refuses the commit of a transaction that has altered or written a table with a member's name and none of its triggers. `amend` could not have carried that change, and the manual already asks for `rollback --all` first.

## Test
`NewcomerTablesTest.noneMayTakeAMembersName`. Only a commit that touches a new table pays for the question.
