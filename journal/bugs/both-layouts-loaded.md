# A rollback chose in silence between two loads
Status: it now halts. It was L2 of 0.6's known issues, and cannot be fixed outright.

## How it showed
With our triggers off in both layouts of a split, a rollback compared them, listed the differences, and went on. Reads then showed the old layout's rows.

## Why there is no fix
No row's earlier value is kept, so layouts that hold 1 and 5 may have had either. Two different loads have no right merge.

## What it does now
The rollback leaves the slices with the new layout, and names the records. `repair --from` is the operator's choice, and saves what it overwrites. `rollback --all` still ends, and keeps the new rows.

The rollback runs a round of its own to compare, and that would have turned a repair that the operator had just asked for into a plain verification. So it takes over such a round with its source.

## Test
`WayBackTest.whereBothLayoutsWereLoadedARollbackHaltsUntilTheOperatorHasChosen`.
