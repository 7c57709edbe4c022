# With one link suspended, a restore gave back half of a transaction
Status: fixed for the outage. A restore in the middle of the catch-up can still do so.

## How it showed
A tester, which is a model, split one shard in two with `when_down: suspend`, and stopped one new shard. A transfer wrote both links, and the old shard was restored. The mirrored link gave its half back, so 100 and 100 became 30 and 100.

## The cause
Riders are made from the outbox, and a suspended link posts nothing.

## The fix
An old shard's links are suspended together, in one transaction of that shard, and begin to catch up once all of their new shards answer. One that is readmitted or attached beside a suspended one follows it.
In turn would not do: the first link's step deletes its entries, and the second may then land a half with no rider. The model shows that as `links-suspends-in-turn`.
[Riders for the suspended link](../links-change-mode-together.md) were the other way.

Two things came up on the way:

- A suspended link's new shard may now be up when the old server restarts. Its report then has both stores' facts, and the rule that trusts a disk which holds the suspension read only the other form.
- `RulesPropertiesTest` then found a link that stayed held for good. A late report had named an earlier run after the trust had moved on, and nothing took that back. The end of a readmit now does.

## What it costs
While one new shard is down, all writes of its old shards have one copy, and all of their links are verified again afterwards. An old shard is not suspended once any of its links has been cut over.

## Test
`MoveSuspensionsTest.anOldShardsLinksCatchUpOnlyOnceAllOfTheirNewShardsAreBack`, `SplitRestoreTest.bothLinksAreSuspendedInOneTransaction`, and the rows `links-suspends-*`.
