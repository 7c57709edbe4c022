# The independent check of suspensions

A model that had not written the code did this check. Its harness is Python, is not part of the repository, and shares nothing with `lab/`.
It follows [that of the fleet](independent-check-of-the-fleet.md), and aims at suspensions, restores, and records that change with no write.

## The promises, and how each was checked

| Promise | Stated in | Rule applied to the record |
|---|---|---|
| P1 to P3 by key | promises, record-api | Each key's history has a legal order, which 200, 201, 204, 404 and 412 must all fit. A 503 is never applied, and a 504 may be at any later time. |
| P1 in both layouts, also after `attach`, a restore or a new copy | moves, search | Direct readings of each table, store and index, and listings, show no value that an acknowledged write had replaced, no deleted record, and no torn one. |
| No write is acknowledged without a layout before the step | promises, moves, search | Each write acknowledged while that layout was dead, paused or write-blocked follows a `suspend` in the audit log. |
| A store that has served, or has `when_down: wait`, is never suspended | moves | No write is acknowledged while it is dead. |
| A suspended layout answers nothing | search | Once a write has skipped it, no search of it gets 200, with `layout=` or `consistency=eventual` either. A write-blocked index could still answer. |
| P2, P3 for searches | promises, search | A search shows every earlier acknowledged write, and, unless it names a layout, no less than an earlier search. |
| Searches follow a restore or a rewriting `ALTER TABLE` | search, failover | Each counts as a write of every record of that shard. The restored disk must hold all that was acknowledged before it was saved. |
| P4: fences | promises, record-api | A key's epoch and version never fall, an epoch has one authority, and after a switch every reply names that layout. |
| P4: gates | controllers, schema-changes | Dry runs are refused while a layout is suspended, before the copy, after `VACUUM FULL`, without approval, with a paused router, and after contract. |
| P5 | promises | Three operators, one on each controller, never see the audit log rewritten or shorter. It has each confirmed command once. |
| Work resumes unaided | moves, search, failover | Each script reaches contract, with no help but `verify` where `status` asks for it. No verdict finds a difference, and no valid request is refused. |

## Method

One local fleet runs a split, a move from one shard to two, and an index rebuild over two shards, all at once. Each dataset has 320 records with a
further table, and six clients. Four keys are hot, and 120 are deleted one by one and never written again. Three more clients search.

| Node | Faults |
|---|---|
| The split's shard | Killed around its copy and in cutovers; paused |
| A move's new store | Killed, paused, and given an old or an empty disk before cutover; given an old disk after it; killed after a rollback |
| A move's old store | An old disk before and after cutover, one of them saved during a suspension |
| A shard under an index | Old disks, also while the index is suspended and from before a rewrite; `ALTER ... TYPE ... USING` that changes every record |
| OpenSearch | A write block on either layout; paused; killed and given an old disk |
| Controllers, agents, routers | Killed or paused every few seconds; a controller's old disk; all controllers paused as a layout is lost |

Each run then plants 18 errors in its own record, at least one for each rule, such as a deleted record in the new store and a suspension recorded late.

## Counts

The fleet shared four cores with other work, on a machine whose load was over 100.

| Commit | Requests | Searches | Faults | Steps | Planted errors caught | Result |
|---|---|---|---|---|---|---|
| 343666b | 48,100 | 1,597 | 53 | 43 | 18 | The first finding below. This run had neither `when_down: wait` nor a pause of all controllers. |
| bed9706 | 47,303 | 1,339 | 56 | 45 | 18 | The second finding below |

Every other rule held in both. The checker at first applied P3 to searches with `layout=NAME`, which the promises exclude. That was corrected, and both records were judged again.

Not covered: SQL writers, plain or wrapped; batches and patches; standbys, publications and `amend`; partitions of the network; several OpenSearch nodes;
searches through aliases; an index with `when_down: wait`; the bounds past which a suspended layout is copied afresh; and writes that the kernel had not synced.

## Found: searches show lost writes just after a restore

A shard under an index came back on an old disk. Two searches that began 0.04 and 0.56 s after it had answered SQL got 200, with 36 rows in all that the
restore had undone. The second began after the readmit was recorded, and took under a second. Both began before the shard's first routed reply, and neither lacked an acknowledged write.

`search.md` excuses a shard that does not answer within a second. But one that has once been silent, as a restored one always has, gets 30 ms, and an
error counts as its last answer too. That cause was read from `IndexSources`. Orders that name a new run of the shard now cancel its last answer, which `SearchesTest` holds.

## Found: a restore of the first shard undoes an index's rollback

The first shard's disk was saved after a cutover, and the index was then rolled back. OpenSearch was killed, both layouts were suspended, and the shard was
restored. When OpenSearch came back, 30 s after the readmit, two ordinary searches were answered by the layout that had been rolled back. Their rows were right,
and a second later the old layout answered again.

That shard holds the search fence. Presumably the restored fence stayed open for the new layout while the switch back waited for its suspended target.
That was inferred from the audit log. An agent now remembers the latest switch that it has seen, and takes an earlier fence as closed (`SearchesTest`).
An agent that starts after the restore, or served no search before it, has no such memory. So the controllers keep the latest switch that any look has reported,
and send it in the orders (`RebuildsTest`). Going by the intent instead would refuse searches for as long as a switch waits for its target.
A switch that is taken back before its report is still under way for the operator, and both layouts have every write.

## Repeated after the last fix

At `9e05efb`, with the same harness and seeds, on eight cores each: 50,270 and 45,939 requests, 1,517 and 1,298 searches, 50 and 49 faults, and 45 steps each.
Every promise held, and all 18 planted errors were caught in both.
