# A repair overwrote a good value with its rounded copy
Status: fixed. Row: new. Checks: `operator-repair-rounds-misfits` `operator-old-repair-runs-again`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
`repair --from new`, given before the first verification had reached the record, turned an acknowledged 17.3456 into 17.35, with exit 0. A repair that had ended did the same unasked, when a shard was restored and copied again.

## Cause
The copy does not read back what it stores, so a record that the new layout cannot hold becomes a misfit only when it is verified. A repair mended first, and so took the copy for the truth.

## Fix
In a split and in a move, such a record is first made a misfit, as long as the old layout serves it. The ended repair still stays in the orders until the next `verify`, but finds nothing to take from a fresh copy.

## Test
`RepairOfMisfitsTest`, seen to fail before in both ways.

## Cost
If the old layout serves, and was tampered with so that the new one cannot hold the record, `repair --from new` now leaves a misfit.

## What failed on the way
Nothing.
