# Collecting an index's tombstones

**Problem.** A deleted record keeps a document in each index, because only its version refuses a write that was read before the delete and
arrives after it. Such a write can be any age: an agent may be paused, or dead with its request still on the way. So a table that is used as a queue
grew its index by a document for every job.

## Options
They were weighed on paper.

| Option | Verdict |
|---|---|
| Delete tombstones by age, or raise `gc_deletes` | Safety would rest on a clock, and OpenSearch forgets a delete's version at a restart. |
| Wait until every agent says that its earlier writes have been answered | One agent that dies with a request in flight stops collection for good. |
| Hide late arrivals with the alias's filter | A query cannot read `_version`, and a field of ours would show in every `_source`. |
| A write alias that is replaced | [Rejected once](collecting-tombstones.md), because it does not stop a write that the cluster has already routed. |
| **That, and then wait for the cluster's running writes to end** | Chosen. The tasks API lists them. |

## Why a delete stays deleted
A **door** is an alias that writes go through. Each shard stores one, and a courier reads it in the same statement as the documents, which is
the whole cost to the write path. A collection does this, in order:

1. Mark the sequence numbers that the index's shards have reached.
2. List the open doors.
3. Open a new one, and give it to every shard.
4. Close the listed ones, which every node must acknowledge, and wait for the write tasks that are running then.
5. Delete the tombstones up to the mark, unless a shard has recovered since.

Take a tombstone under the mark, and a write that it would refuse. That write was read before the delete committed, so before step 1, with a door
that was open by then. So the door is on the list, or was closed earlier. If the write resolved the alias before step 4, it was a task, and has
ended against the tombstone. Otherwise it finds no alias, and its courier reads the record again. None of this depends on who else is collecting.

The first draft numbered doors 1, 2, 3, and put back any that an old disk lacked. But the paused agent whose late write we fear also runs the
watch, and its late call would reopen the door for that write. So a door's number is random, its opening is sent once, and a missing door is
replaced, never restored.

## What it assumes
Every node that our writes enter by is one of the store's URLs, each of which must have heard of the closing. And an old disk brings back the doors of
its time, until the next collection: a write delayed for that long, of a record that was created after that disk and has been deleted and collected, would land.
Verification finds the result of either. `spec/search.pml` has no deletes, so this argument and the tests in `WriteAliasesTest` and `SearchRestoreIT` are all the evidence.

## When
A real delete makes the next re-check read everything, so a collection waits for 1,000 tombstones and a tenth as many as there are documents. They are
counted every ten minutes, not at each checkpoint, because any search makes an idle index refresh every second for a while.
