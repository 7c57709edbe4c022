# A restored old store was never readmitted if records of two links had swapped a unique value
Status: fixed. Row: H6. Checks: `move-swap-across-links`

## Who found it
An independent tester (a model) of moves.

## How it showed
One shard was moving to two. Two records, bound for different new shards, swapped a unique value, and the old store was then restored to before that. Both links waited
for good with `cannot take back record`, and the old store served nothing.

## Cause
A readmit lands one link's records at a time, 500 at once. Each of the two clashed with the other's earlier row.

## Fix
The old store keeps the records that clash in a table, for as long as their link's readmit lasts at that epoch (move_held_back.sql). Whenever another clashes, it tries them
all as one unit, under every reconciling link's lock. To the other link that is its own parcel landing late, so the model is unchanged, and its next try finds the versions there.

## Test
`MoveRestoreTest.aUniqueValueThatRecordsOfTwoLinksHaveSwappedIsTakenBack`, which timed out without the fix.

## Cost
None outside a readmit that would otherwise wait. As for any swap, the rows are deleted and inserted again, or else [parked](restore-across-a-swap.md).

## What failed on the way
Nothing.
