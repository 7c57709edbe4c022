# A column that is added during a migration has one copy until amend
Status: fixed. Row: L17. Checks: none

## Who found it
The project's own documents admit it.

## How it showed
It was read, and only its part in `rollback --all` was reproduced. Values that are written to the column are in one layout until `amend` has carried them. In a move, a restore or the loss of
that store takes them, and after a plain `rollback` they are in the mirror.

## Cause
The record's shape is agreed by both stores, and only an amendment changes it. No code of ours runs at an `ALTER TABLE` without an event trigger, which needs a superuser.

## Fix
No step of ours destroys those values any more: a removal [keeps them](only-copy-dropped.md), and a later `amend` saves a mirror's in `repairs`. The loss of the store itself is not covered.

## Test
`OnlyCopyTest`, for the removal.

## Cost
None of its own.

## What failed on the way
Two cures were weighed, and neither was built. Refusing values in the column would fail writes that are valid with no migration. Amending unasked, as is now done for partitions, would shorten
the window but not close it. It would also show the column in the record API, and pin it until contract, so that a column which was added by mistake could no longer be dropped.

## The fix that closed it
Check: `loss-added-column-one-copy`. One statement set a balance and a value in an added column. After a restore of that store the balance came back, and the value did not.

A parcel now carries such columns as text, by table and primary key (`move_added.sql`). The mirror keeps them in a stored table, and returns them with the record at a readmit.
A disk that has the column takes them at once. One that lacks it keeps them, saves them in `repairs`, and takes them up at `amend` if the column has been added again, but never over a later value.

| Option | Verdict |
|---|---|
| An eleventh part of the parcel | The last release's agents build a parcel from ten, so they would fail during an upgrade. The values ride in the part for unfit keys instead, and only while there are any. |
| Put them in the mirror's column as soon as it has one | `amend` would take them for the mirror's own, and save every row in `repairs`. Only values that come back are applied. |
| Always send back what is kept | A record that is deleted and made again after a rollback would get its earlier value. They go back with the version that they came with, or to a store that is being reconciled. |
| Apply them in the mirror at `amend` | That is one update for each value, under the lock. The authority sends them anyway. |

A side effect: values that a rollback left in the new store now come back with `amend`. They were reported as differences, for `repair --from new`.
`AddedValuesTest` covers either store, with a backup from before or after the `ALTER`. It caught a `format()` whose `%s` after `%1$I` took the second argument, and so stored the default.

A lone write loses its short way while a table has such a column. The values do not count towards a parcel's size. Neither cost was measured.

## They were missing from the copy
A chunk of the copy is no ordinary parcel, so a fresh copy had them only for records that a courier also sent. A chunk now has the same part, and `copy_in` keeps it under the link's lock,
for the records that no courier has brought. A record with no version row counts as counter 0, or its values would never go back.
The first test, which restored the new store to before the copy, passed with no fix: a readmit sends every record that has a version. `AddedValuesTest.aFreshCopyHasThem` has a record with none.
