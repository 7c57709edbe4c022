# Ordinary changes in the window barred the rollback of a swapped name
Status: partly fixed. Checks: `swap-materialized-view-bars-rollback`, `store-renamed-key-bars-rollback`, `ops-restore-without-acl-bars-rollback`

## Who found it
Independent testers (models) of the store and of the operator's tools, and we ourselves.

## How it showed
`rollback` exited 3, and SQL stayed on the new table, after a new materialized view, a renamed primary key, a column with `DEFAULT now()`, or a restore with `--no-acl`.

## Cause
The way back used the refusals of `cutover` and `amend`, which may refuse because nothing is lost by waiting.

## Fix
| Change | The rollback now |
|---|---|
| A materialized view, rule, function or other table's policy | Makes it again from its text, as it does views |
| A primary key under another name | Renames the waiting table's, or replaces it in one transaction |
| A column with a computed default, a serial or an identity | Adds it bare, carries its values, and then gives it its default and `NOT NULL`. `amend` does the same. |
| The waiting table's own rights, owner or policies | Ignores them, since the swap overwrites them |

## Test
`WayBackTest.noSuchChangeBarsTheWayBackOrForth`, and the first case of `SwappedDependentsTest`, which compares dumps with a twin. Three tests used a computed default for what `amend` refuses, and now have a generated column too.

## Cost
A materialized view is refreshed under the swap's lock, and so has fresh rows.

## Options that were not built
Filling the view before the lock would run it without its owner's rights and policies, which only the swap puts in place. Filling it afterwards would fail its readers.
Leaving it on the new table keeps its rows, but not past `--all`, and not if it reads a view.

## What is left
A renamed table, a renamed key column and a generated column. A function is not made again if other objects use it.

## What a tester then found
An independent tester (a model) showed two faults of this fix. A function with `BEGIN ATOMIC` failed the swap's script, which the driver no longer split. The view was refreshed in UTC, and not in the user's zone.
