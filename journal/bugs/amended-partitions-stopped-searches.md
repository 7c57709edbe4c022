# Searches stayed at 503 after a partition had come or gone in a move
Status: fixed. Check: `brk-dropped-partition-stops-searches-past-amend`

## Who found it
A tester of fixes (a model) found the first case, a regression of [the fix for loads](loads-in-the-new-store-unsearched.md), and left the second as a lead. A developer (a model) found the third.

## How it showed
All after cutover:

1. A partition was dropped in both stores and amended. Searches got 503 until the verification had ended.
2. A new partition got its first row while a `GRANT` kept the controllers from amending. Searches got 503 until `amend`.
3. After an upgrade from 0.5, any amendment stopped searches until its verification had ended.

## Cause
1. Each partition that had left counted as a load, since its mark does not say whether it was replaced.
2. The proof that a partition's rows have all landed rested on our row trigger, which the agent turns off within a second, when it covers the partition.
3. The note that an upgrade only presumes a load was made anew, and empty, with each generation of functions.

## Fix
1. The new store keeps the name of each agreed partition beside its marks. A loss stops counting once that name is no longer agreed, which `amend` allows only if both stores have lost it.
2. The proof is taken just before the partition is covered, and kept. From then on its marks tell of a load.
3. The note passes to the next generation, and goes when there is evidence of a real load.

## Test
`UnfedAuthorityTest`: `aPartitionThatBothStoresHaveLostStopsThemOnlyUntilItIsAmended`, `aNewPartitionWhoseRowsHaveAllLandedStopsNoneBeforeItIsAmended` and `anUpgradeFromAReleaseThatKeptNoMarksStopsNone`.
Two more cases check that a replacement and a partition that came with rows still stop searches.

## Cost
Two small tables in the move's schema. A partition that comes and goes with no `amend` between still stops searches until `verify`.

## What failed on the way
Clearing the marks at `amend`, and not listing such a partition as an arrival, were both shorter. Both were rejected on paper: a rollback reads the same marks, so a mistake there would lose rows.
