# The independent fault check of search indexes

A model that had not written the code read it, and then did this check with a harness outside the repository. The harness shares nothing
with `lab/`, and reuses the clients and fault injector of [the first check](independent-check.md). The same model made the two fixes below.

## The promises, and how each was checked

| Promise | Rule applied to the record |
|---|---|
| P1: a write is in every attached index before it is acknowledged | It is in the table. A read by id straight from each complete layout shows it or a later write. |
| P2: a search shows every acknowledged write, and deletes stay deleted | No hit, or lack of one, is older than a write acknowledged before the search began. A delete's 404 counts as an acknowledgement. |
| P3: no later search shows less, across a switch too | Nor is it older than what a finished search showed, through any router. |
| A search shows only what was written | Each document is exactly that of a committed write. A write that got a 503 is not in the table. |
| A reply covers the whole index, and hides tombstones | Each search counts 1,000 records that are never written, and documents with no fields, in a `global` aggregation. The stable alias shows no tombstone either. |
| A finished switch has taken effect | Replies name that layout until the next command, and none comes before the first build. Epochs never fall, and each names one layout. |
| An index fails no valid write or search | No 4xx and no SQL error, but for a server that is down. |
| Verification raises no false alarm | No `differences`, `misfits` or `verdict_void`. |
| A detached layout never comes back | The re-attached one has a new name. |
| Work resumes unaided | Each step ends within 90 s, with no help but `up` and repeating the command. Writes and searches succeed after each switch. |
| Plain SQL is settled later, the alias follows, and contract drops the rest | At the end a search and the stable alias both equal the table, one concrete index is left, and `verify` passes. |

## Method

Each run has 3 controllers, 2 agents, 3 routers, 2 shards with 3,000 records, and one OpenSearch node. Eight clients put and delete through
routers and two by plain SQL, half of the time on eight keys. Six more search by id for those keys and the latest written. Every put has
a value of its own. The true order of a key's writes comes from the harness's own trigger on the table, so no version of ours is trusted.

The job: a first build, a rebuild, cutover, rollback, cutover, `rollback --detach`, re-attach, cutover, verify, approve and contract.
Before the detach, the serving index is deleted (odd seeds) or closed (even seeds).

Agents, routers, controllers and shards are killed and paused. OpenSearch is paused, and killed once: in the rebuild, a cutover or a
rollback. The agent that switches sleeps for 30 s from the second cutover on. About half of the faults are aimed at a step, mostly at the
moment when the search fence or a shard's layouts change. The seed fixes the choices, but not the timing.

After each run, 13 violations are planted in the record one at a time, such as a stale hit, a deleted document and a shown tombstone. The
run passes only if the matching rule reports each.

## Results

| Seed | Code | Writes sent | Acknowledged by routers | Searches sent | Answered | Reads of a layout | Faults | Violations | Time |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before the fixes | 12,569 | 9,018 | 1,806 | 1,083 | 2,114 | 21 | 0 | 189 s |
| 2 | Before the fixes | 10,187 | 8,347 | 2,192 | 1,887 | 1,820 | 16 | 0 | 96 s |
| 3 | After | 13,245 | 8,591 | 1,532 | 641 | 2,274 | 24 | 0 | 233 s |
| 4 | After | 13,891 | 10,428 | 2,098 | 1,057 | 2,313 | 18 | 0 | 184 s |
| 5 | After | 13,565 | 10,970 | 2,594 | 1,835 | 2,321 | 19 | 0 | 124 s |
| 6 | After | 13,876 | 11,843 | 2,993 | 2,622 | 2,483 | 15 | 0 | 85 s |

The machine was shared, with a load of up to 225 on 32 cores. Most unanswered searches came before the index existed, or met a dead router.

An earlier run of seed 1 **failed** through a fault of the harness: it sent OpenSearch no `Content-Type`, so none of its direct reads was
answered. It now also fails a run that has too few of them. Seed 3 had no long sleep, because that agent was dead at the time. The
harness now waits for it.

## What was found

Reading found both bugs, and the runs hit neither. `IndexOutageTest` covers them.

1. **A fence left closed stayed closed.** If an agent died inside a switch, the next began by catching the target up. While the target or
   any shard was down, every search was refused, though the old layout could serve. It now reopens the old route first.
2. **A retry could be answered ahead of the index.** A delete commits and its agent dies. The retry gets 404 at once, and a search still
   finds the record. A write's 404 or 412 now waits for the index, as a success does.

Reading also found these. The second has since been reproduced and [mended](bugs-found-in-search.md#found-by-reading):

- A write that is not yet acknowledged can show and then vanish within one layout, through a replica or a crash of the cluster. It is now
  among [the limits](../docs/limits.md).
- An agent creates a layout's index before the shard has judged its orders. One that wakes at that point can re-create a dropped index,
  which is then empty, unused and never removed. If someone deletes an index before the last shard has attached it, it is re-created
  too, without what the other shards may already have copied and verified.
- If an agent dies just after it detaches a layout, that layout's outbox rows stay until the next detach.

Not covered: replicas or several OpenSearch nodes, adopted indexes, misfits, restores, wrapped SQL, partitions, and a table migration
beside the rebuild.
