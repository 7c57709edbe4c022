# Guarding the copy, and where the round trip is checked
## The guard
A copy must never land on a record that was written after it was read. Guarding child rows one by one cannot work, because a deleted row
leaves nothing to conflict with.

| Option | |
|---|---|
| Lock the root rows, then read | Dirties every page of the old table, and a REPEATABLE READ writer does not notice a mere lock. Not built. |
| Claim the version rows, then read | Correct, but writers wait during the read too. Not built. |
| Read, then claim only the version rows that no write has marked | Writers wait only for the insert, and a hot record is marked early, so the copy never touches it. Built. |

`CopyRaceIT` holds a chunk between its read and its claim, and shows that the stale record lands once the guard is edited out.

## Digests
The design called for a digest of each range on both sides. In one database both sides are in one snapshot, so comparing the rows is
exact, names the key at once, and needs no second pass over records in flight. Digests earn their place between two stores.

## Who reads a copied record back
Every record must be read back from the new layout once, to find misfits. On one core, in chunks of 500, the copy ran at 38,000
records/s without that, and verification at 20,000 with it (single timings on a busy machine).

| Option | |
|---|---|
| The copy reads back, and verification compares rows only | The same total work, but chunks hold their claims about twice as long, and a later `verify` would never run the `record` query. Not built. |
| Verification does both | Chunks stay short, and every round checks both directions. A record that stores without error but reads back wrong is found a little later, while the new tables are still closed. Built. |

Comparing records alone was ruled out: it misses a wrong value in a column that `record` does not read.

## Ending under inserts
The last range has no upper bound, so that it finds orphans past the last key. Each round first cuts it at the last key, so
that it holds only what is inserted during the round. Its chunks grow as it goes, so inserts cannot outrun it.

## Where a split's time goes
For one shard of `split` (175,000 employees, 2.1 million rows), on one core:

| | Seconds |
|---|---|
| The copy | 6.4, of which the plan's `rows` query is 0.7 |
| Verification | 6.3: the plan's `record` query 4.5, comparing raw rows 1.8, reading the old records 0.3 |

Under load the copy is bound by the log, not the processors. It writes 347 MB of WAL a shard, four shards share a disk that takes 560 MB/s,
each new WAL file is first filled with zeros, and the lock for writing the log was busy 42% of the time. A third of each stream's time went in waiting for it.

| Option | |
|---|---|
| Commit chunks without waiting for the flush | Writers no longer wait for a chunk's claims through it. Safe, as progress is in the same transaction, and the verdict's commit flushes all before it. Built. |
| Verify just behind the copy | It uses processors while the copy waits for the disk, and its pages are in memory. At a fixed share on a slower machine it gained little (10.6 s at 4 streams and 9.5 at 5, against 10.4 at 5), but under the throttle it fills time in which more copying would stall writes. Built. |
| No version row for an unwritten record | By the rows' sizes, under a tenth of the WAL. Not built. |
| Build the primary key after the copy | About a third less WAL, by the same estimate. But mirroring and verification need that index meanwhile, and its build is one burst that no throttle can pace. Not built. |

Verifying behind the copy needed two rules. Attaching the foreign keys replaces our triggers, which would void the round, so that step
carries the round over under its lock. And a round whose tables change under it starts again, where it used to end in a void verdict.

**Three times the peer is out of reach this way.** That would be about 3 s. The WAL alone needs 2.5 s of the whole disk, with nothing left
for commits, and the commands, expand and validating the foreign key take about 2 s more. The peer writes the same WAL and has no throttle.
Closing the gap needs less WAL for each row: `COPY`'s page-wise records, with the index built afterwards in parts that can be paced.
