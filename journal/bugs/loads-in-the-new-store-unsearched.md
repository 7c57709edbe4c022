# Searches missed a load or a replaced partition in a move's new store
Status: fixed, by a refusal. Check: `ctl-replaced-partition-not-searched`

## Who found it
An independent tester (a model).

## How it showed
After cutover a partition was replaced under its own name. Reads gave the new rows, and searches the old ones for good.

## Cause
The old store feeds the index until contract. [The new one was asked](new-store-changed-unsearched.md) only for its partitions' names.

## Fix
It is also asked what a rollback asks: whether anything has gone past our triggers that no verdict covers. If so, searches get 503 until `verify`, and `repair` if that finds differences.
An upgrade from 0.5 presumes such a load, since that release kept no marks. That alone stops no search, or each upgrade would.

## Test
`UnfedAuthorityTest`.

## Cost
One more shared query for a search after cutover. Turning our triggers off and on stops searches until `verify`, even with no load.

## What failed on the way
Carrying the load unasked was rejected on paper. A restore of data alone looks the same, and would overwrite the only good copy.
