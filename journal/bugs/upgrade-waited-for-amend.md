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
`AmendTest.anUpgradeDoesNotWaitForAmendAndHidesNoChange`, `norDoesItInAMove` and `norWhereAPlanTakesEveryColumn`, which failed before, and `butItWaitsWhereAColumnWasRenamed`. They stamp today's functions with an earlier format.
On fleets of bf7bdb2 and of 06b7e546, a split with `SELECT *` gained three columns and an index, was upgraded before `amend`, and went on to contract with its values.

## Cost
One more query for each table layout that is resolved. Not measured.

## What failed on the way
It still waits after a rename, a drop or a change of key, since triggers, rules and the plan's SQL all have the earlier names. Undoing the rename inside the refit's transaction would lock readers out while all
functions are made. It also waits for an added column whose name a `record` query has, which may be ambiguous by now. `status` shows `schema_changed` meanwhile, which bars cutover and contract.
