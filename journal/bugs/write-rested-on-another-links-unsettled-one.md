# A write rested on another link's unsettled one
Status: fixed.

## How it showed
A tester, which is a model, split one shard in two. A write of the second link gave up a unique value as its new shard went down. A session of the first link read that row, took the value, and was acknowledged.
After a restore the old shard could not take that record back, and stayed closed.

## The cause
Only a common transaction tied two links' records, and never a rule. And a session asked only about its own links' unsettled writes, though it sees all of its database.

## The fix
If a unique rule or a foreign key spans links, each parcel takes all that the other links have yet to settle along as riders, or goes by a deposit if that is too much. A lone routed write then brings no parcel of its own.
A session's rows now wait for every link that serves in its old shard.

We first thought to have the write wait for the other link. That is not enough, since it has landed in its own new shard by then, and comes back whether or not it was acknowledged.
To tie the records in the writer's trigger would miss a deferred rule, and a snapshot that is older than the other write. The courier's snapshot sees both.

## What it costs
With such a rule, a record that is in flight may travel once for each of its old shard's links. Without one, a round and a lone routed write of a split each ask the catalog once. Neither was measured.

## Test
`SplitRestoreTest.soDoesOneThatGaveUpTheUniqueValueWhichAnotherLinkTook`, `RoutedDatabasesTest.aSessionOfOneLinkAsksAboutTheUnsettledWritesOfAllThatServeBesideIt`, and the row `links-no-rule-riders`.
