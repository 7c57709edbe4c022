# An upgrade left the earlier functions, and their bugs, where a table had been altered
Status: fixed.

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

## A key that left no note
The agreed definitions did not always tell which key had served: format 2 kept none, a shared table's change was agreed unasked, and any of several unique keys may have been the one.
We had concluded that nothing stored tells. That was wrong: the earlier functions do. Every release compares a table's rows in a line that ends with `USING (its identity)`, and
`ServedTables` reads that from their text. It replaces the parsing of the agreed constraints. Test: `AmendTest.norWhereOnlyTheEarlierFunctionsTellWhichKeyServed`.

## A parent, a child, a rule or a policy
Making functions refused any table that could not be adopted, and would otherwise have agreed to its blind spots. An upgrade now tolerates the flaw, and the new functions keep the
blind spots as they were agreed, so the verdict stays void and `status` says why. The same holds with no migration, where the next turn then fails as it did before the upgrade.
Tests: `AmendTest.norWhereRowsMayBeHiddenFromUs` and the two after it.

## What still waits
A `CASCADE` that has dropped a column has taken our view of its table. That table takes no write under any release's functions, and `rollback --all` makes new ones
(`butItWaitsForTheRemovalWhereAColumnWasDropped`).

An agent also still serves through earlier functions until it gets its lock, and in a move until both stores answer. To refuse traffic meanwhile would turn one long transaction, or a
suspended move, into an outage in the middle of a rolling upgrade. So the calls that fall back on those functions stay.
