# A suspended layout's aliases went on answering if it was red, or the disk was full
Status: fixed. Row: new. Checks: `client-alias-stale-while-red` `client-alias-stale-on-full-disk`

## Who found it
An independent tester (a model) of the clients.

## How it showed
They answered 200 with deleted records, and in the red index with 11 of 19.

## Cause
They were shut only while every shard answered, so that a cluster that hangs would hold no switch up. And shutting makes an index, which a full cluster refuses.

## Fix
Any reply of the cluster will do, also that a shard is lost. If the index is refused, each alias gets a [`BlockingFilter`](aliases-barred-a-rollback.md), which is lifted when they open or move.

## Test
`IndexOutageTest.theyAreShutOnAClusterThatAnswersThatAShardIsLost` and `AliasShutterTest.onAFullDiskTheirFiltersFailAndComeBackAsTheyWere`. Both failed without the fix.

## Cost
None measured.

## What failed on the way
A veil is a script, which runs only for a document that the query matches. A search that matches none gets an empty 200, as all do where scripts are forbidden. So it stays the second choice.

`search-suspended-alias-reopens` failed once on a loaded core: the alias failed, and at once answered again. The likely cause, which was not shown, is that the new index
had its aliases before it was closed, with only a read block, which OpenSearch lifts. It is now closed first. No test holds that moment.
The index that keeps a dropped layout's aliases still gets them as it is made: on a closed one, OpenSearch answered 500 to a filter.

The aliases of a layout that does not serve are [another bug](trial-alias-answers-while-suspended.md).
