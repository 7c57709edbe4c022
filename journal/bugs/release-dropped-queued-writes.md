# A released index lacked its last writes
Status: fixed. Checks: `listed-release-drops-queued-writes`

## Who found it
A model that read the search scenarios for races. An independent tester (a model) then showed what the first fix left: with OpenSearch restarting, `release` exited 0, and 10 of 10 writes were missing.

## Cause
Since [no write waits for a lone layout](../who-waits-for-an-index.md), an acknowledged write may be only in the outbox, which a release dropped.
The first fix drained it, but gave up after 2 s, though the release went on to wait for OpenSearch anyway. It also left out a suspended layout, and took the layout from the agent's memory, which a restart loses.

## Fix
The orders of a release name the layout, until every shard has reported or the operator adds `--detach`. A shard keeps its feed until the layout has it all, and first makes up for an outbox that overflowed.
Only an index that has been deleted is not waited for.

A later tester released an index just after a rewrite of its table, and every document stayed as it was (`ops-release-leaves-index-behind`). The release had ended the watch that owed the comparison.
A shard now makes that comparison itself before it gives up its feed (`SearchLifecycleIT.andWhatHasChangedWithNoWrite`).
That at first stalled the release of an index whose column had been dropped (`ctl-index-release-never-ends`). One whose documents cannot be made is released as it is.
Its test passed once and then failed: once a shard has its new functions, the look at its state fails too. The test now waits for those.

Refusing the release of a suspended layout was weighed. It would have missed the seconds before the suspension.

## Cost
While OpenSearch is down, a release's outbox is not thinned, and grows until the cluster is back or `--detach` is given.

## Test
`IndexCourierTest.aReleaseKeepsTheOutboxUntilTheIndexHasItAlsoOnAnAgentThatHasJustStarted`, and `SearchLifecycleIT.aReleasedIndexHasTheWritesThatWereStillQueued`. The overflow has none.
