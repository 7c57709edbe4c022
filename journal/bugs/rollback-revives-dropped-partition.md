# A rollback brought back a dropped partition's rows
Status: fixed. Row: L5. Checks: `swap-rollback-revives-dropped-partition`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
A retention job dropped one partition and detached another after cutover. After `rollback`, 200 rows were 599.

## Cause
The way back repaired only after our triggers had been off. A split's rollback repaired nothing at all.

## Fix
A partition whose marked triggers have left its table counts as an unmirrored change of that table, until a clean verdict. The mark outlasts an amendment. A split's rollback now repairs too, before it hands the slices back.

## Test
`WayBackTest.rowsThatLeftWithTheirPartitionStayAway` and `aSplitsOldTableGetsWhatOnlyTheNewOneGot`. Both failed without the fix.

## Cost
Such a rollback compares every record first. The removed rows are saved in `repairs`.

## What is left
If an old table that SQL can still write was also changed past our triggers, nothing is repaired unasked. A mark that 0.5 has already erased by an amendment is not found again; `verify` shows those rows.

## What failed on the way
The first version also repaired at `rollback --all` of a split that had been rolled back already. By reading, an operator who had freed the new table's partitions would have lost the old rows too.
