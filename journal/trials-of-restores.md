# Trials of restores, detaches and the upgrade

[Comparing disks by content](bugs/earlier-disk-judged-by-versions.md) and [attaching in place](attaching-a-detached-store.md) were built while the
[commit after cutover](sealing-a-commit.md) was replaced. A tester (a model) who wrote none of them tried them together on local fleets.

| Trial | Result |
|---|---|
| A move of the fourth release, cut over under load. Its agents were killed with 11 entries in the new store's outbox, two of which broke a foreign key. Then every node was upgraded. | The two were undone. Writes, `rollback` and `verify` worked, and `cutover` was refused: see below. A second run, with 9 entries and prepared transactions allowed, went on through `contract`. No client saw a wrong answer in it, and both stores had every acknowledged write. |
| A move that the fourth release detached with 6 abandoned entries, then wrote to. Upgraded, and `start`. | The stores were equal, with the old store's rows. Five abandoned rows were in `repairs`. The sixth was a delete. |
| Two shards to two, detached. One old server went back to before the detach while the new ones were paused, and the other then to before `start` and a load with the triggers off. Then `start`, both again, a detach, an earlier new disk, `start` and `cutover`. | Every write that had had two copies was served at each stage. One loss of writes with one copy went untold: see below. |
| The new store was killed with two prepared transactions and three routed writes in flight, and detached. The same records were written again, and `start`. Then the same with the old store restored. | The stores were equal, and nothing stayed prepared. The new store's own table had a row just where the old store had kept the transaction. |

## What they found
- [An amend of a split never ended](bugs/amend-of-a-split-never-ended.md), and [a misfit was lost to an earlier disk](bugs/misfit-lost-to-an-earlier-disk.md).
- A lifted detach recorded `writes_may_be_lost` only for links that had reported it. The second old server went down before it could report the repeated detach, and
  lost three writes without a word. A suspension before the detach does the same. The log keeps nothing of a link's earlier intents, and a new field would have to wait for
  every controller's upgrade. So the note is now made in any move that has been suspended or detached before, and says "if". `DetachesTest` has both.
- After the upgrade, `cutover` was refused with `cannot_prepare`, since the earlier fleet's servers have no prepared transactions and two datasets shared the new store.
  The changelog says so, and the upgrade's steps did not.
- One catch-up failed once with `cache lookup failed for type`, just after the upgrade, and went through at its next try. The guess is that the functions were being replaced under it.
