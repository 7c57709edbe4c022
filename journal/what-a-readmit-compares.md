# What a readmit compares

## The problem
A readmit listed every version row of each store and asked the other about it, with the link closed. At 1.5 million written records that took
35 s on a fleet, also after a restart that had lost nothing.

## The options
| Option | Verdict |
|---|---|
| Compare with the authority open | Safe only for a new store that has never served, which is now done. After cutover the restarted store may be the one that is behind. |
| Count landings, and skip the comparison if the counts agree | It tells only that nothing is missing. A failover that lost one write would still cost the whole pass. Weighed on paper. |
| An index on the versions | Counters are not in order of time, so it needs a new column too. Every write would lose its heap-only update. |
| Filter the version rows by `xmin` | Cheaper, but still a pass over all of them. Weighed on paper. |
| A journal of keys, with marks that both stores keep | Chosen. It adds one row to each landing and each clearing, whatever the parcel's size, and nothing to the writer's own transaction. |

One link after cutover, with 1.5 million version rows in each store, on four cores of a shared machine that was running other work. One store's run was
ended with nothing lost, and the time is from the readmit's orders to the open link. The whole comparison is the earlier release's pass, forced by breaking the journal.

| Store | By the journal | Whole |
|---|---|---|
| New | 92 and 43 ms | 41.1 and 32.4 s |
| Old | 63 ms | 38.3 s |

The median of 500 single routed writes, each alone in its parcel, which is the journal's worst case. The three ran in turn, three times, and the differences are within the noise.

| | First | Second | Third |
|---|---|---|---|
| Neither | 2.44 ms | 2.64 ms | 1.84 ms |
| Journal | 2.90 ms | 2.06 ms | 1.87 ms |
| An index on (epoch, counter) | 2.60 ms | 1.97 ms | 1.72 ms |

So this does not show the index to be dearer; it was left because it cannot tell which writes are recent. Throughput under load was not measured.

## What it took to make it right
- A place in the journal need not be in commit order, because the other store holds a parcel's records before its place is drawn.
- A restored disk uses places again, so marks are kept for each readmit, and the earlier of the two stores' marks counts.
- The copy can bring a write ahead of its courier, and a recall makes tombstones that no outbox holds, so both write to the journal.
- A suspension posts nothing, so it breaks the journal, and the catch-up compares all versions.
- A first draft sent an empty new store nothing, and left all to the copy. The simulator's check of P1 failed on seed 6: an acknowledged write then had one
  copy until the copy reached it. The shortcut was taken out, so that readmit still sends every record written since `start`.

## Deletes that no tombstone tells of
A store that was copied afresh had neither the collected tombstones nor a horizon, so an older disk of the old store brought the records back. So did a
collection before the move, and a delete of the highest key, which the copy never reaches.

| Option | Verdict |
|---|---|
| Copy the old store's horizon | It has none before its first sweep, and collections before the move leave none. |
| Set a horizon when the copy ends | A restore in the middle of the copy would still bring deletes back. |
| The first mark is the horizon, wherever the copy has passed | Chosen. It needs no further step that a crash could come before. |

The simulator's sequences then found a relative on seed 25. A store that is restored to before a record's insert gets neither the record nor its collected
tombstone, and kept its old horizon. Restoring the other store to a disk with the record brought it back. So a readmit now passes each horizon on.
They also found that a disk from before `start` was never readmitted once its link had been suspended.
