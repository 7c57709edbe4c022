# Collecting tombstones

## The problem
A deleted record kept its version row until `release`. A table that is used as a queue grew ours by a row for every job.

A tombstone has four jobs: it stops a copy that read the record before the delete, it keeps the next version of that key above the last, it
lets an index refuse a late write, and in a move it lets a readmit tell "deleted" from "lost".

## The options
None was timed; the choice was by what each asks of the write path.

| Option | Verdict |
|---|---|
| Collect by age | A record created again in the same epoch would start at counter 1, and an old `If-Match` would pass. Safety would rest on a clock. |
| Keep a floor for counters, raised at each collection | It changes every write's SQL. And a claim of an absent key makes a row at counter 0, from which the version would go back. |
| Collect only tombstones of an epoch before the fence's | Chosen. Writes are unchanged. It needs epochs to pass, so the controller gives a running migration one a day. |

The first draft deleted under row locks alone. On paper that fails: one writer reads a tombstone at counter 1, the collector deletes it,
another writer creates the record at counter 1, and the first one's compare-and-set passes. Both are told that they created it. So the delete takes the
fence lock, which every writer holds from before that read.

## Under an index
At first an index stopped all collection, because "an index needs tombstones". But there are two: the shard's row and the index's document. Only the
document refuses a late write. The row is needed until the delete has landed, since a courier reads the version from it: without the row it would
send version 0 and never clear the entry. So the row goes once no outbox entry or misfit names its key. A late write then meets a version that the shard
no longer knows, which is the case of an outsider's write, and the courier already answers that by posting the record again above it.

One flaw is left. A courier that is paused through a whole collection, just before it notes a misfit, notes it for a record that is gone. It blocks cutover
until that key is written again, and loses nothing.

The feed's schema outlasts its last index, and only a look at an index upgraded it. So where the first release had released an index, every sweep failed
on a view that the schema lacked. The sweep now upgrades it too.

## An index's own
These stayed at first. OpenSearch forgets a real delete's version after a minute, and a write alias for each epoch would turn away most late writes,
but not one that the cluster has already routed. [They are now collected](an-indexs-tombstones.md).

## In a move
A restore may bring back any earlier disk, so no tombstone is ever past need, and at first none was collected. What replaces them is a horizon: a
version up to which the store has everything, so that "absent" means "deleted". The options were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Refuse a disk that is older than the last collection | The old store cannot be copied afresh, so the link would stay closed for good. |
| A new epoch each day, as within one store | In a move that is a handoff: it closes the link, and the new store may decline it. |
| Delete the same keys in the authority, then in the mirror | After a crash in between and a handoff, the new authority counts on from a tombstone that the mirror has forgotten, and the mirror ignores the write. |
| A floor under every write's counter | Chosen. It is an epoch that the controllers need not know of. It is kept in a sequence, which a `REPEATABLE READ` writer sees too. |

The first sketch compared counters alone. But a disk that is restored twice can hold an abandoned write with a high counter in an old epoch, and it
would have brought a deleted record back. So the horizon is a whole version, for each slice. [sweep.pml](../spec/sweep.pml) checks the rules, with a mutant for each.

It has two costs. A readmit of an old disk reads all its keys. And a restarted old store could reject a write in flight only if it held the counter
just before it, which a record's first write after a jump cannot show, so that readmit waited for the operator. We called it rare. A review saw that
it is most writes, since most records are written less than once a day.

| Way out | Verdict |
|---|---|
| Keep the counter before in each outbox entry | Exact, but it changes a stored table and every write's SQL. |
| Trust a counter that the old store's horizon has passed | Not sound. A store that has lost its floor, or never had it, counts from below the horizon in a later epoch, and such a write may be the one that the disk lacks. |
| The new store bounds the epoch by its own horizon, and the old store compares that whole version with its own | Chosen. A readmit also gives both stores the higher floor: without that the model takes a lost write for intact after two restores (`sweep-no-level-floors`). |

The wait is left where the new store's floor is above the link's horizon. A floor is a server's, so that is after another link's sweep on that
server, or after a readmit has brought the floor of an old server with several links, and until the link's next sweep.

Thinning an outbox changed nothing in the model: it leaves the same keys in it, at the same highest versions. A forgotten undoing gives the answer that a restart gives.
