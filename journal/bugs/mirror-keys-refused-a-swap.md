# A mirror that had its foreign keys missed a swap of unique values
Status: fixed. Found by an independent tester (a model), in `store-mirror-keys-leave-stale-rows`. [The real keys](../real-keys-in-the-new-store.md) brought it in.

## How it showed
A report kept the new store's keys there after a rollback. A transaction swapped two unique values and was acknowledged. The new store kept the earlier rows, and had both records only as misfits.

## Cause
A swap landed by a delete and an insert, which a real key refuses. A canary always has the keys, and so has a store that rolls a lost commit forward.

## Fix
While the new store holds its keys, `put` parks a clashing value, as [a readmit of the old store](restore-across-a-swap.md) does. A column that a key refers to may now be parked too,
if that key is in one of the dataset's own tables: its cascade stays within the records being stored, and they are read back.

## Test
`LateKeysTest.aMirrorThatHasThemTakesASwapOfUniqueValues`, which failed without the fix.

## Cost
One more small query for each landing in the new store. Not measured. A swap that has no spare value is still a misfit for as long as the keys stay.

## What failed on the way
The first test had a dataset, and passed while the tester's check still failed. A group's rows are stored by other functions, which had never parked a value, in a readmit either. Both now share `park_value`.
