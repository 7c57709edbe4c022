# A swap of unique values is undone while the old table has an added column
Status: open. Checks: `operator-upgrade-refuses-swap`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
After a move's cutover under 06b7e546, the old table gained a column, and the nodes were upgraded. A wrapped transaction that swapped two unique values
was then undone with 23000. Nothing was lost.

## Cause
The column, and not the upgrade. The check makes its first swap before it adds the column. With the same steps and no upgrade, 06b7e546 gave the same 23000 (one run, PostgreSQL 15.18).

That release lands a swap by deleting the rows and storing them again. `may_replace` forbids this once the table has changed, since the added column's values would go.
This release lands it in steps, but the old store keeps the earlier functions until `amend`: they have no note of the tables from which new ones could leave the column out.

## Fix
None. By the code, `amend` ends it; that was not run.

## Test
None.

## Cost
Until then such a transaction fails, as it did before the upgrade.

## What failed on the way
Nothing was tried. Allowing the replacement would lose the column's values.
