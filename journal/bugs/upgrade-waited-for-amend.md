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

## Test
`AmendTest.anUpgradeDoesNotWaitForAmendAndHidesNoChange` and `norDoesItInAMove`, which failed before, and `butItWaitsWhereAColumnWasRenamed`. They stamp today's functions as format 3.

## Cost
One more query for each table layout that is resolved. Not measured.

## What failed on the way
It still waits after a rename, a drop or a change of key, since the plan's SQL has the earlier names. It waits for an added column that this SQL could read, by `*` or by name.
And it waits under format 2, which keeps no note of definitions to inherit. `status` shows `schema_changed` meanwhile.
