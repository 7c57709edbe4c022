# An upgrade left the earlier functions, and their bugs, where a table had been altered
Status: partly fixed. Row: L17.

## Who found it
It came from the project's own documents.

## How it showed
With a column or an index added during a migration, an upgraded agent did not replace the shard's functions until `amend`.

## Cause
New functions take the columns as they find them, which would have hidden the change and mirrored a column that one layout lacks.

## Fix
The refit resolves both layouts without the added columns, as the earlier functions had them, and inherits what was agreed. So `status` goes on showing the change, and `amend` carries
it later. `Unamended` says when that is safe.

- A plan's `*` would take the column in. Each release keeps a view of each layout, which the server prints with the columns that it had then, so the refit takes the query from there.
- Format 2 keeps no note of definitions, but does of columns and added rules. Those rules are left out of what is agreed.

## Test
`AmendTest.anUpgradeDoesNotWaitForAmendAndHidesNoChange`, `norDoesItInAMove` and `norWhereAPlanTakesEveryColumn`, which failed before. They stamp today's functions with an earlier format.
On fleets of bf7bdb2 and of 06b7e546, a split with `SELECT *` gained three columns and an index, was upgraded before `amend`, and went on to contract with its values.

## Cost
One more query for each table layout that is resolved. Not measured.

## A changed key, and an ambiguous column
The aim is that a change and an upgrade give the same functions in either order. So a table whose keys, `NOT NULL`s, identities or expressions have changed is resolved from the agreed definitions (`AgreedTables`).
Putting the key back inside the refit's transaction, as is done for a rename, was rejected: it builds an index under the lock, and fails once there are duplicates.
An added column whose name a `record` query has gets a spare name for that transaction. Tests: `AmendTest.norWhereAKeyWasChanged` and the one after it.

## What still waits
| After | Why |
|---|---|
| A dropped or retyped column | Our views refuse both, unless a `CASCADE` has got through and taken them. That table then takes no write under any release's functions, and only `rollback --all` leads on, which makes new ones (`butItWaitsForTheRemovalWhereAColumnWasDropped`). |
| A further table's only key was dropped, where both layouts share the table | Tried, and it failed: the earlier functions agree to that unasked, so no note of the key is left. The agent asks for a primary key. |
| A key's change under format 2, or among several unique keys with no primary one | Nothing stored tells which key served, and another would reorder the records' arrays. |
| Inheritance, or a policy that binds our role | New functions would agree to it. |

So an agent may still serve through earlier functions, as it also does on any restored disk until the upgrade, and the calls that fall back on them stay.
