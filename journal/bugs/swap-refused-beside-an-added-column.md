# A swap of unique values was undone while the old table had an added column
Status: fixed. Checks: `operator-upgrade-refuses-swap`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
After a move's cutover under 06b7e546, the old table gained a column, and the nodes were upgraded. A wrapped transaction that swapped two unique values
was then undone with 23000. Nothing was lost.

## Cause
That release lands a swap by deleting the rows and storing them again. `may_replace` forbids this once the table has changed, since the added column's values would go.
With the same steps and no upgrade, it gave the same 23000. This release lands a swap in steps, but the old store kept the earlier functions until `amend`.

## Fix
[The upgrade no longer waits](upgrade-waited-for-amend.md), since 2fcc0241.

## Test
`AmendTest.norDoesItInAMove`. The check fails at the commit before 2fcc0241, and passes at ca330954, where the old store has format 4 (one run each, PostgreSQL 15.18).

## Cost
None of its own.

## What failed on the way
The bug stayed on the open list after that fix, so its check's passes were counted as unexpected.
