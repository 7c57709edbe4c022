# A faster rebuild

## The problem
A million documents beside 1,250 writes a second took 217 s, of which 155 went on verification. `_reindex`, which verifies nothing, took 9.4 s, and a plain bulk load 7.3.
Most of the gap was [the writers' wait](who-waits-for-an-index.md) and the throttle. This entry is about the rest, which trials put at about a quarter.

## Where the CPU went
From prototypes on a busy machine, in µs for each document.

| | Before | Best trial | Built |
|---|---|---|---|
| PostgreSQL makes it, twice | 2 × 39 | 2 × 14, in one query | Yes |
| OpenSearch indexes it | 71 to 104 | 60 to 65, in bulks of 2,000 for 200 | A bulk is the throttle's chunk, up to 2 MB |
| It is read back | 42 + 19 | 4 to 8 with sources in the scroll; 22 with 1% rewritten | Yes |
| Its presence is checked | 10 | 10; a count of ids gained nothing | |
| With one replica, in all | 131 to 158 | 74 to 88, if that is added after the copy | No |

We spend about 200 µs in all, and the peer 95, so the floor is about 9 s. No timed refresh, an asynchronous translog and unversioned writes each gained nothing.

## Documents in one query
17 µs went on rendering each record only to measure it, so that a batch would fit in memory. The prototype sized batches by stored bytes, which a compressed value defeats.
Now a cursor gives one document at a time, and the loop stops at the bound, so nothing is measured first. On any error the layout's own function goes on from that key,
and finds the misfit. It also serves batches of under 64 keys, keys with several spellings, and databases that are not in UTF-8.

## Sources in the scan
A page of sources has no bound in bytes, and a thousand large documents could fill OpenSearch's heap before we could drop the reply. The index's average size bounds nothing,
since large documents come in runs. So a courier notes on its shard, before it sends one, that the layout has a document of over 4,096 characters. Only while no shard has such
a note does a scan ask for sources, and only up to the sequence numbers that it read before it asked. It keeps a digest of each, and a mismatch is read again in the old way.

One large document therefore costs a layout this gain, as does being adopted or built by an earlier release. An outsider's large documents are met by a limit of 8 MB on the page.

## The result
One run on a quiet machine, with the new throttle and `acknowledge: queued`: verified after 37.1 s, of which the copy took 20.9, at a write p99 of 16.4 ms, and 18.0 in the worst 10 s.
That is a quarter of the speed of `_reindex` in its earlier run. The default, in which writes wait, has not been timed since, and nor has either change above by itself.

## What a stream costs the writes
With writes waiting for both layouts, a [throwaway build](a-faster-rebuild-sweep.patch) stepped through fixed numbers of streams every 1.5 s. It is one run, as one of two agents saw it, with
about 3,000 writes in each cell. The paused rebuild's median and p99 were 11.8 and 35.9 ms, so the target allows a p99 of 45.

| Streams for each agent | Copy: write median and p99, ms | A stream's µs for a document | Verification: median and p99 | A stream's µs |
|---|---|---|---|---|
| 1 | 14.5, 43 | 66 | 13.8, 45 | 99 |
| 2 | 17.5, 46 | 73 | 14.1, 50 | 112 |
| 4 | 28.7, 117 | 103 | 17.5, 45 | 123 |
| 8 | 49.6, 126 | 182 | 28.5, 79 | 177 |

So a perfect throttle would copy with two streams and verify with four, and take about 35 s. A third of `_reindex`'s speed is 25 to 35 s. **The target is missed, and a better throttle alone would at best touch it.**
Overlapping the two phases would add their streams, of which the writes bear no more.

Of verification's time, making and comparing the documents took 39%, the scan 36%, and asking both sides for versions 25%. The scan's 50 µs a document, against 4 to 8 in an untouched index, is the largest
cost that is not understood. The agent's collector also paused for 4.9 s in all, the first index's build included.

## Not built
- **Replicas after the copy.** Until then the loss of one node leaves the new layout red, with no copy to promote, where today the rebuild goes on by itself. Writes that
  are acknowledged meanwhile would also have fewer copies than the plan asks for. A team can have the gain: plan no replicas, and add them before the cutover.
- **Verification that overlaps the copy.** It saves no work, and both draw on one throttle, so it can gain only where the streams wait. It would need a verdict that rests on reads from before its round began.
