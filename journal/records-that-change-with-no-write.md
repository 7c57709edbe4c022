# An index whose records change with no write

**Problem.** An index follows the version rows. After an asynchronous standby was promoted, 39 to 53 documents differed from their records; after
`ALTER cents TYPE numeric USING cents * 100`, all did. `status` said verified both times. The manual knew of the restore, and told the
operator to run `verify` and `repair`. A renamed enum value, a detached partition, a replaced function and a disabled trigger are the same kind.

## Who tells a search

| Option | Fault |
|---|---|
| Void the verdict, as for tables | An index that serves needs no verdict to answer. |
| Each shard's worker notices at its next look, and bars searches on shard 0 | A search just after the `ALTER` is answered wrongly for up to 200 ms. The bar is state on one server about another, and a restore of either can strand it or drop it. |
| Each round of searches asks every shard, beside its refresh (built) | One catalog query on each shard for each round. A shard that is down cannot be asked, and searches must go on, so after a second its last answer counts. |

**A wrong guess** was that this query would be cheap because it reads so little. It took 14 ms, and a fleet test of searches began to fail on four cores. With
sequential scans turned off, the planner had priced one catalog scan high enough to start a parallel worker for it, at every call. With
parallel plans off too it takes 0.8 ms (200 calls each, on a shared machine).

The independent check then found two searches that showed lost writes, just after a restored shard had come back. A shard that has been silent is
given only 30 ms, and its first answer was slower. Orders that name a new run now cancel the last answer, so from the readmit on no timeout decides.

## How much is compared

A server cannot tell a crash from an old disk, so every restart is suspect. To compare a whole index after each would stop searches for minutes.
Our first idea was to keep each shard's WAL position in the index, which costs a second document in every bulk.

What we built needs no memory outside the shard. Every 5 s the watch reads how far the index has been written, and then stores that mark on
the shard. The index holds only writes that had committed, so the mark's own commit comes after all of them in the WAL. **Whatever disk the
shard comes back with has every write up to the mark that is on it.** Only later documents are compared, and an older disk has an older mark.
The mark is stored only in the run that was seen before it was read. If the index has had a real delete or a recovery since, the scan could miss
something, and everything is compared.

A document that was read before the change can still land after the comparison, at a version that wins. So the watch then changes the doors,
and compares once more what came meanwhile. That waits 2 s for writers, so searches do not wait for it.

## Why not the verdict's fingerprint

That moves with every new file of a table, each partition and each added column, which is right for a verdict: the price is one `verify`.
Here the price is an outage of search. So the index takes the functions from the same facts, and draws finer lines for the rest:

| Looks like a change | How it is told apart |
|---|---|
| `VACUUM FULL` | The file is new, but no row of `pg_attribute` is. `ALTER ... TYPE` writes both, even for the same type. |
| A column that the document does not read | `EXPLAIN VERBOSE` of the document over marked fields shows which ones the planner keeps, also through a star. `pg_depend` misses a whole-row reference. |
| Next month's partition | It is empty. |
| A table migration's start and contract | Tables that come or go are ignored. |

A re-check's basis was a third reading of the catalog, which moved with every function and enum in the database. It is now a digest of the
fingerprint and of this source. Folding it in showed that neither saw a type which only the document uses, and that the fingerprint missed a column or an
attribute that was dropped and added again. Moving the finer lines into the facts too was weighed on paper: the query would only move, and a shard that
still has the last release's functions has no facts.

## An index from before the upgrade

The upgrade first took every index as it found it. One whose function already read a table went on answering, and a disk from before the upgrade was simply upgraded again.

| Option | Fault |
|---|---|
| Compare everything at each upgrade | Every index stops for as long as a `verify`, and until the agent of shard 0 is upgraded too. |
| Note the upgrade in the index | Shards are upgraded at different times, so it needs a note for each. |
| Trust only a run of the server that the earlier release admitted (built) | A mere restart before the upgrade costs a comparison. What the earlier release had already missed stays until `verify`. |

A readmit therefore upgrades the feed first. A hidden dependency now holds searches for as long as it is there, and not only when it appears.
Both were tried once on a fleet that the last release had built: the first search after the restore showed the restored record, in 1.0 s.

## The connections

The index's feeds were opened once, and kept their URLs through `readdress`. Replacing them showed a second fault: closing the old ones told each
waiting writer that the index had its write. They now go on for those writers until they time out.
