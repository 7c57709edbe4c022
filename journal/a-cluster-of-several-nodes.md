# Searches on a cluster of several nodes

**Problem.** With three nodes and two replicas, searches answered 200 without acknowledged writes in 2 of 15 kills of a primary. And an agent
stayed on a node that was cut off from the others, because that answers 200, with failed items. Every test had used one node.

## What OpenSearch 3.5.0 does
From its source. `ThreeNodesTest` shows the first and the last three on real nodes.

| Where | Fact |
|---|---|
| `IndexShard.innerAcquireReplicaOperationPermit` | The first request of a new term, even a refresh, takes a replica back to its global checkpoint. It stays searchable, and its recovery state does not change. |
| `IndexShard.updateShardState` | A promoted replica restores its own history under all permits, so a refresh waits for that. A primary never becomes a replica. |
| `TransportReplicationAction.ReplicasProxy` | A refresh that misses a replica does not fail that replica, and a missing shard is not even counted. |
| `NoClusterManagerBlockService` | By default a node with no manager refuses only changes to metadata. It searches and refreshes its stale copies. |
| `TransportShardBulkAction`, `WriteActionReplicasProxy` | A bulk goes to the replicas even if every item failed, and is answered only once each in-sync copy has accepted its term or been struck off by the manager. |
| `RecoveryState` | `primary` is what the copy was when it recovered, and `_recovery` leaves out in silence the copies that did not answer. |

The rollback was made certain by losing two kinds of message between the nodes: the sync of the global checkpoint, and the resync.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Watch the primary term, and hold searches until the replicas' checkpoints have caught up | Keeps the replicas for searches. But a search can still see an unconfirmed write on one copy and miss it on the next, and a refresh can miss a replica. |
| `preference=_primary` alone | A cut-off node believes that it has the primary. |
| Ask the manager who the primaries are | A manager that is cut off answers for up to 30 s. |
| A real write in each shard after each search, whose reply has the term | Sound, but it syncs every translog and dirties every shard, and a refresh [costs by the file](search-holds.md). |
| An index operation that conflicts, as the barrier | It raises `index_failed`, which operators alert on. An update of a missing document does not reach the engine. |
| Send the refresh, the search and the check to one URL | Searches could not share checks, and a balancer defeats it. |
| **Primaries only, a barrier that writes nothing, and an alias named after the primaries** | Chosen. `spec/failover.pml` has it, with a mutant for each part. |

## Why it is right
1. A **look** sends the barrier through one node, and then reads that node's own routing. The barrier passes only at the true primary, and a
   node's routing only moves forward, so the look names copies that were primaries during it.
2. A search counts if the looks before and after it name the same, trusted primaries.
3. The alias is made after those became primaries, so a node that has it cannot route to earlier ones, whichever node a balancer picks.
4. A promoted replica is trusted once every outbox has been drained into it. It had every confirmed write, and whatever else the old primary
   showed is still in an outbox. So no search shows less than an earlier one, unconfirmed writes included.

The first draft forgot that a waiting search may have had its refresh from a former primary, so a change of alias now refreshes. The model
finds that one as `failover-no-alias-refresh`.

## Leaving a node
Sending a slow call to a second node as well would double the load of a cluster that is merely busy. So after 300 ms every URL is probed
through `_cluster/health`, which goes on to the manager, and the call moves only if its own node fails while another passes.

## Measured
On four cores of a shared, busy machine, with 512 MB heaps and processes that had just started. Each is one run.

| Eight clients that write and then search, on three nodes with two replicas | Failed | Longest write | Longest search |
|---|---|---|---|
| Each node killed in turn | None | 0.2 s | 1.3 to 2.0 s |
| One node paused | Searches, for the 32 s that the index was suspended | 2.1 s | 5.0 s |

No answer lacked an acknowledged write. A look is now three calls where it was one. A lone client's search after a write, on one node, took a
median of 62, 54, 61 and 56 ms in four rounds, against 50, 40, 35 and 48 ms for the last release in the rounds between. Writes make no new call.

## What is left
- Replicas serve only `consistency=eventual`.
- While a silent node holds a copy, OpenSearch itself holds every write and refresh [until it drops that node](a-search-node-that-hangs.md).
- Behind a balancer, the calls of one look may reach different nodes. A look also needs every copy in the routing to answer, which covers a
  node that is cut off from all the others, unless it knows of no other copy.
- An index that blocks writes has no barrier, and only that second check.
- A primary that has moved keeps its term. A look relies on the routing to show the move, so it would miss one if the asking node and the
  source had both lost the manager, at different times, and could still reach the target.
