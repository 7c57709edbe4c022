# A restored server opened one link before the others had their records back
Status: fixed. Found by an independent tester (a model), in `core-split-restore-opens-one-link-early`.

## How it showed
An old shard that was being split was restored while one new shard was down. The other link opened, and took a unique value that a lost record had. That record could then never be taken back.

## Cause
A server waited for all of its links only if the dataset had sequences, or in the new store foreign keys. Unique rules, triggers and transactions span links too.

## Fix
A restarted server opens no link until all are reconciled, in a readmit and in a suspension. For an old server that holds after cutover too, since it judges the new shards' writes.

## Test
`SplitRestoreTest.noLinkOpensWhileAnotherHasYetToGiveBackItsRecords`, before and after cutover. Both failed without the fix.

## Cost
If a server restarts while one of the shards that it is linked with is down, all of its links wait for that shard, as they did with sequences. `status` says so.
A list of what can span links would not spare that: a restored disk cannot tell whether a lost transaction did.
