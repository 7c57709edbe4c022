# A move's contract never ended while its index was behind
Status: fixed. Check: `index-contract-behind-backlog-wedges`

## Who found it
An independent tester (a model).

## How it showed
The index had many tombstones, and was some seconds behind at `contract`. The contract waited for ever for the new store to take the index over, and every search got 503.

## Cause
The new store's watch collects tombstones as soon as it starts. That gives the new shards a new door and closes the others, but the old shards were still sending their backlog through theirs.
Their drain then failed for good, and no failure of it ended the succession.

## Fix
No tombstones are collected until the succession is over. And it is over once an old shard's courier has failed for as long as would suspend a layout, whatever the cause. The new shards are then compared with the index.

## Test
Both cases of `IndexSuccessionTest`.

## Cost
After such a failure searches get 503 until the comparison ends, as they do after a suspension at contract.
