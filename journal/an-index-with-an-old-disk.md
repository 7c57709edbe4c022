# An index that comes back with an old disk

**Problem.** OpenSearch restored from a snapshot answered searches at once, with old documents, until someone ran `verify`. The manual called
that an assumption. It broke P2 and P3, and the rule that a node with an old disk catches up before it answers.

## Options
They were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Remember each index shard's highest sequence number, and notice a lower one | The restored cluster gives the same numbers out again, and under load passes the mark before anyone looks. |
| Notice a new primary term in each bulk's reply | The term is on the disk too. A copy taken with the server stopped comes back at the very term that the server ran at afterwards. |
| Verify everything after any recovery | Sound, but each restart would stop searches for a whole verification. |
| Before each acknowledgement, record in PostgreSQL a document and version for each index shard written | This was our plan. It costs a durable write in every round, a bulk's reply does not name the shard, and the next write of a hot record hides that its last was lost. |
| A counter in each index shard, raised by every bulk | Every write would sync and dirty every shard, and a refresh [costs by the file](search-holds.md). |
| **Checkpoints beside the writes, and after any recovery send what came since the last** | Chosen. |

The wrong guess was that the loss of a write must be detected. Versions make it harmless to send a write again, so it is enough to bound how
old the disk can be. The write path is unchanged. A search pays one `_recovery` call, which waiting searches share.

## Why it is right
A **run** is one copy of an index shard between two recoveries, and loses nothing. Shard 0 records runs as trusted, with a **witness**.

1. A checkpoint reads each shard's place: the oldest transaction that is running or has an entry in the outbox. Then it writes the witness,
   sees that the trusted runs still go on, and records it. Only then do the shards keep their places. So a disk with the witness has every
   write before the kept places.
2. After a recovery the watch reads the new runs, sends what is missing, refreshes, and takes a checkpoint of those same runs. A write that
   went to an earlier run had committed before that reading, so the pass sees it.
3. A search counts only if runs that were trusted before it are still running after it. Asking afterwards whether the present runs are
   trusted would pass a search that ran just before the catching up ended.

## What the first drafts got wrong
| Draft | Flaw | Now |
|---|---|---|
| One witness document, whose version rises | A paused agent's next witness lands on the old disk, and vouches for it. | Two documents take turns, the version must be equal, and each step is random. |
| A new document for each witness | Deleting the old one would make every re-check read everything. | As above |
| Drain the outboxes before a checkpoint | A second courier for every shard, every 5 s. | The place stops at the outbox's oldest entry. |
| Send the version rows since the place | The shard may have collected a tombstone in between, and the copy and a repair change no version row. | The collector spares rows past the place. A count of the other sends calls for the full comparison. |
| Make any missing index again | An index that an operator deletes would come back. | Only one that is not in the cluster's graveyard of deleted indexes. |

## What is left
A restart costs one pass over the version rows, since nothing indexes them by transaction; it has not been timed at full size. The rule that one
surviving copy vouches for the others was tested only with one node, and [proved wrong](a-cluster-of-several-nodes.md). A run is named by its node and
the millisecond of its start, as a PostgreSQL server is by its start time. `spec/search.pml` has no restores.
