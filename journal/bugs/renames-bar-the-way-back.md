# A rename or a generated column barred the way back
Status: partly fixed.

## Who found it
It was a known issue. A probe for this fix found two more forms: a view under the table's earlier name, and `rollback --all` after a key's column was renamed, which the manual said would work.

## How it showed
After `ALTER TABLE ... RENAME`, or an added generated column, a rollback exited 5 and SQL stayed on the new table.

## Cause
The plan, the controllers and the swap know tables and key columns by name. `amend` had no statement for a generated column.

## Fix
`EarlierNames` gives tables and columns their earlier names at the start of the swap's transaction, and renames them again at its end. Our views tell which table is which.
Whatever has taken a table's name is moved aside meanwhile. The removal does the same for tables. `amend`, and so a rollback, gives a generated column to the waiting table.

| Other option | Why not |
|---|---|
| Refuse the rename | That takes an event trigger, and so a superuser. |
| Follow the rename for good | The controllers' log and the plan's SQL have the names too. |
| Carry everything under the lock, as `rollback --all` does | A plan with its own `rows` would not map an added column, and the next cutover would lose its values. |

## What failed on the way
- The marks of our triggers are kept by name, so a renamed table looked loaded, and the repair then spoiled them. It is now asked under the earlier name.
- A look at a shard failed while the old table was renamed.
- The earlier lock did not keep its place in the queue, as the swap's does, so overlapping transactions could have starved it.
- The list of keys to validate is by name too, and the renamed table's own keys were skipped.

## Cost
After a rename, everyone waits while the functions are made, and briefly for each question before that. A rollback that is refused asks again every second. A stored generated column rewrites the waiting table for `amend`'s trials and once for good, while writers wait. None of it was timed.

## What is left
A repair and an amendment take many transactions, so they cannot run under the earlier names. The functions of one layout name the key's column, so the removal cannot end while that is renamed. Each has a test that is expected to fail.

## Test
`WayBackTest`: `theOldTableTakesTheNamesThatTheNewOneWasGiven`, `aRenamedTablesMigrationCanBeRemoved`, `aRenameHidesNoLoadFromTheWayBack`, and a case of `noSuchChangeBarsTheWayBackOrForth`.
