# A column that is added during a migration has one copy until amend
Status: partly fixed. Row: L17. Checks: none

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
