# An index that went back together with the first shard was trusted
Status: fixed. Row: new. Checks: `operator-restore-of-cluster-and-first-shard`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
The search cluster and shard 0 were put back from one backup, while shard 1 kept running. Searches got 200 with shard 1's old documents, and with a deleted one, until `repair`.

## Cause
Only shard 0 recorded the witness, and its old disk vouched for the cluster's. Shard 1 was then sent only the writes since its own, much later, place.

## Fix
Each shard keeps the witness with its place, in a column that only shard 0 had used, so the format stays. A disk is judged by the latest witness of any shard.
The next witness is drawn above that one, so that no backup from before the restore passes for a later one.

While an earlier release's agent takes the checkpoints, the other shards are told of no witness.

## Test
`IndexOutageTest.aDiskIsOldIfAnyShardKnowsOfALaterWitness` and `FeedTest.aLaterShardKeepsTheLatestWitnessWithItsPlace`.

## Cost
One more read of each shard after a restart of the cluster. Not measured.

## What failed on the way
Nothing.
