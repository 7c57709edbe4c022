# Where a rebuild's time goes

**Problem.** `bin/bench reindex` had only run on overloaded machines, so nobody knew what bounded it. The goals are twice `_reindex` at
equal p99, 70% of a plain bulk load, and a million documents compared in a second. **None was met, and the four
changes below have not been timed together on a quiet machine.** That run, at full size, is the next step.

## How I looked
A throwaway build let the throttle's share and chunk be set from outside, and timed each step of a courier's round and of a chunk. One
fleet of 1.8 million documents then ran trials of 5 s, beside 5,000 writes and 50 searches a second. The machine was B of the benchmarks:
32 virtual cores with nothing else on them, and about half as fast as A. Each figure is one trial, so only large gaps count.

| Streams for each shard, and chunk | Copy, documents/s | A live bulk, median and p99, ms | Write median and p99, ms |
|---|---|---|---|
| No copy | | 7.6, 138 | 27, 530 |
| The throttle's choice | 4,000 | 7.2, 98 | 39, 1,682 |
| 1 of 200 | 29,000 | 9.1, 144 | 48, 3,299 |
| 1 of 800 | 49,000 | 10.0, 109 | 69, 4,166 |
| 2 of 200 | 46,000 | 11.1, 156 | 80, 4,106 |
| 4 of 500 | 86,000 | 31, 289 | 365, 3,774 |
| 8 of 2,000 | 149,000 | 130, 328 | 3,181, 4,514 |

Taking a round's entries from the outbox cost 1 to 2 ms, and clearing them 0.6 ms. A chunk of 200 spent 5 ms in PostgreSQL and 16 in
OpenSearch. My guess had been that making documents in SQL was the bottleneck. It is a quarter of the copy.

## What was in the way
1. **One hot record.** Writes took seconds while bulks took milliseconds. A record stayed taken until its writes were answered, four at a
   time, so it could have four writes for each trip to the index. By Zipf's law the hottest key gets about 300 a second, which needs a trip under 13 ms.
   Beyond that its queue grew until writes expired, and the throttle, seeing them, all but stopped the copy. Only a move can undo a write
   and needs that wait. With an index the record is now free once it has committed. With that and the later changes,
   write p99 with both layouts attached was 92 ms in one run, where it had been 4.3 to 8.1 s.
2. **Writes helped with refreshes.** Lucene makes a thread that indexes flush what a refresh has marked. With
   `index.check_pending_flush.enabled` off, a live bulk's p99 fell from 138 to 17 ms with no copy, and from 156 to 36 beside two streams
   of 200. Searches paid: their p99 went from 863 to 1,136 ms, and from 1,457 to 1,835 beside one stream. The setting is fixed when an
   index is made, so an adopted index keeps its own.
3. **Refreshes waited for merges**, by `index.merge_on_flush.enabled`. It is now off too. That came from knowing the default, and its
   effect has not been measured.
4. **One scroll for each shard.** After live writes, a page of 4,000 took 128 ms, which bounds four shards at 125,000 documents a second
   however many streams wait. That is ten times the cost that was seen on an untouched index. The likely cause is that OpenSearch reads
   stored fields in sequence only for a page with no deleted document in it. A shard is now cut by sequence number into stretches,
   which streams read side by side. Its gain has not been measured: a fault in my trials left one reader in all of them. OpenSearch's own `slice` scatters each page, and cutting by id needs field data.

With the second change alone, throttled `_reindex` copied 14,000, 33,000 and 59,000 documents a second at a write p99 of 61, 57 and 85 ms.
One stream of 200 copied 34,000 at 135 ms.

## Tried, and not kept
| | Result |
|---|---|
| A pause of 2 ms between a courier's rounds, for fewer and larger bulks | 58,000 documents/s against 46,000, and in a second fleet 59,000 against 54,000, at the same latency. Too near the noise to put a timer in every write. |
| No timed refresh during the copy | 64,000 against 54,000, in one trial. Direct clients need the setting back at cutover, which is one more step to get right after a crash. Worth building. |
| Reading each source by id to verify | 19 µs a document against 3 in a scroll of an untouched index, so the scan compares content and the pass over records asks only for versions. |

## Re-checks
A round that follows a clean one reads only documents above each shard's last sequence number, and records whose version row is newer
than the last round's oldest transaction. An outsider's write raises a sequence number too, so it is seen, as it would not be by a hash
kept in the document. A real delete leaves nothing to read, so any change in a shard's count of deletes makes the round a whole one.
