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

## What is not collected
An index's tombstone documents stay. OpenSearch forgets a real delete's version after a minute, so deleting one would rest safety on a clock. A write alias for each
epoch would turn away most late writes, but not one that the cluster has already routed.

In a move a restore may bring back any earlier disk, so no tombstone is ever past need. Collecting there needs a horizon, with a fresh copy
for a disk that is older, and so a change to the protocol and the model. That is not built. Nothing in the model changed: thinning an outbox
leaves the same keys in it, at the same highest versions, and a forgotten undoing gives the answer that a restart gives.
