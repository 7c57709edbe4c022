# Suspending an index

**Problem.** Every routed write waited for every layout of an index. A restart of OpenSearch therefore failed all writes of the dataset
for as long as it took, though an index can be recomputed from the records.

## Who may skip the layout
The options were weighed on paper, and the last was built.

| Option | Verdict |
|---|---|
| An agent gives up after 2 s by itself | Another agent goes on searching the layout, which breaks P2. |
| Detach the layout, and attach a new one later | Every restart would cost a whole copy. |
| The orders decide, and each step raises every slice's fence, as an attach does | Sound, but a raise takes the fence lock. Plain SQL would wait behind it, a REPEATABLE READ writer would fail, and one long transaction would hold up the way back. |
| The orders decide, with no raise | An agent with stale orders skips a layout that is back. The model's mutant `excuse-by-orders` shows the loss. |
| **Shard 0 bars searches, then each shard notes the step, and a writer asks its shard after the commit** | Chosen. No lock that a writer needs is taken. The question is asked only under orders that suspend, so a healthy write makes no more calls. |

The bar is part of the search fence's row, so it raises the turn, and a switch that it overtakes cannot open. A check constraint keeps the
fence closed on a barred layout, which also binds an agent of the release before. The price is that no suspension can begin while shard 0 is down.

## Smaller choices
- **What is kept.** The outbox that was there already. Past its bound it is emptied, and the version rows and a scan take its place.
- **Aliases.** Removing them would lose their definitions, and let a client's write make an index of that name. A filter that matches nothing gives
  a wrong answer, and a read block on the layout stops the catching up. So each alias gets a second, empty index that refuses reads.
- **Searches** sit out the first 5 s, since a stall of the cluster is often over by then. The router used to retry each for 5 s throughout, and renamed the error.
- **One agent that is cut off** suspends the layout for everyone. Handing its shards to another agent would keep searches up, and was not built.

## Measured
Two shards, 20,000 records, eight routed writers with skewed keys, and beside them plain SQL, reads by key, a second dataset and searches, each
checked for the last acknowledged write. The fleet and the load had four cores of a shared machine, at a load average of 35 to 60. Each row is one
run, and the two releases were not alternated.

| Release | OpenSearch | Away | Longest gap in writes | Failed writes | Slowest plain SQL, read by key, other dataset | First search after its return |
|---|---|---|---|---|---|---|
| bf7bdb2 | Stopped and started | 28 s | 27.4 s | 40 of 999 | 139, 79, 142 ms | 1.6 s |
| bf7bdb2 | Paused | 8 s | 8.0 s | 8 of 1,169 | 11, 22, 30 ms | 1.4 s |
| Now | Stopped and started | 32 s | 2.1 s | 0 of 7,320 | 49, 49, 61 ms | 4.4 s |
| Now | Killed and started | 39 s | 2.0 s | 0 of 8,246 | 42, 47, 62 ms | 4.7 s |
| Now | Paused | 8 s | 2.0 s | 0 of 2,520 | 12, 31, 39 ms | 1.7 s |

With nothing down, the slowest of those three were 36, 66 and 72 ms. Searches come back about 3 s later than they did after a restart, since the layout now has
writes to catch up with and must stay well for a moment. With nothing down the median write took 24 ms before and 35 ms now, in one run each and
with other changes in between, so what the step adds to a healthy write is not known from this.

A fleet that bf7bdb2 left in the middle of a rebuild was started with this release, paused for 8 s (a gap of 2.1 s, no failed write), verified and cut over.
