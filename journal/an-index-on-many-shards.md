# An index on many shards

## The problem
[`bin/bench quarter`](../docs/internals/benchmarks.md#quarter) runs the three migrations at once on 64 shards. Its first run, with 450,000 employees, 3,125 writes and 50 searches a second, filled 32 cores
before any migration began: PostgreSQL took 17 and the nodes 14. Four minutes after `start`, the rebuild had verified 616 documents.

An index had only been timed on 4 shards. Read from the code, these costs grew with the shards, or with their square:

| Cost | At 64 shards | Now |
|---|---|---|
| Each search asked each shard whether its records had changed with no write. That reads the catalog, for 1.7 to 2.6 ms. | 8 cores, by arithmetic | The searches that share a refresh share its asking, and the count of misfits. Counted on 4 shards: 39 askings for 200 searches. |
| An outbox that had anything was read every 25 ms, at 1.3 ms a take. | Nearly a take, a bulk and a clear for each write | Every 200 ms, unless it is behind. Searches and waiting writers drain it for themselves. |
| Each courier sent its own bulks, and a document alone costs 1 ms. | 6,000 bulks a second in a rebuild | An agent has two under way to a layout, and those who come meanwhile share the next. With one, two couriers would wait for each other. |
| Each shard's part of a round read every shard's catalog, at each poll until the last had begun. | 4,096 readings a poll | The parts on an agent read together, and poll only the first shard that has not begun. |
| 16 parts shared a shard of the index by OpenSearch's `slice`. Its pages held documents of all 64 owners. | 61 µs a document against 8 to 11, in a shard of only 200,000 | A part scans whole shards, or none. |

None of these was timed by itself.

**Dividing a shard by sequence numbers** would have kept all 64 parts scanning, and was dropped on paper. A document that an outsider keeps rewriting would move from a part that has yet to read it to one that has ended.
The price of whole shards is that only as many parts scan as the index has shards. Each has its own shard's share of `--max-rate`, and `status` counts the others as verified early.
A layout that 0.6 began keeps the old slices, since a round that spans an upgrade would otherwise have gaps.

## The result: `quarter` still does not end
One more run, on a host whose cores were often taken away. **190 s after `start` none of the three was verified**, and the run was stopped with its history unchecked.

| Busy cores | PostgreSQL | Agents | Routers | OpenSearch | The load and the applications | Controllers |
|---|---|---|---|---|---|---|
| Before `start` | 9.7 | 7.8 | 6.3, of which compiling 3.7 | 3.5 | 2.9 | 0.9 |
| The first 12 s after it | 16.3 | 7.0 | 5.4 | 3.6 | 2.1 | 1.8 |
| The next 12 | 21.1 | 7.5 | 4.1 | 3.3 | 2.2 | 1.4 |

What stands in the way:
- **No core is free before the start.** Of one shard's time in statements, 40% served requests. The rest was polling: the catalog's sum 5 times a second at 3 ms, looks, takes, and the searches' question. The 20 s of warm-up also leave eight routers compiling.
- **The agents' heap of 512 MB is full once the migrations start.** ZGC stalled 334,000 allocations, for up to 2.2 s, and safepoints took up to 0.7 s. The agents then miss their reports. What fills the heap was not found; each shard has eight threads for each migration.
- **The starts are not throttled.** The split's first chunk came after 35 to 50 s, and the extraction's first row after about three minutes.
- A bulk took 291 ms at the median, of which OpenSearch counted 46. So "the index does not answer" is mostly the agent's own slowness.

The same job ends on 4 shards and four busy cores, at 200 writes a second, with no failed request and no violation, but with waits of up to 24 s. With `--faults` there it broke no promise either, but the cores were too few to tell a kill's failures from the rest.

## A search with no rebuild
A search sits out the refresh under way, a rest, a drain and its own refresh. The rest was as long as the last refresh, and at least 50 ms.

The plan was that a search which can have missed no write waits for no refresh. But OpenSearch's refresh already costs nothing then, so all that such a search waited for was the rest. And beside 1,250 writes a second, every search can have missed one.
So the rest now goes by the median of five refreshes: about none for an idle index, a fifth of 50 ms, and as long again from 250 ms.

| 3 million documents on 4 shards; median/p99 in ms, timed in the agent | Drain | Refresh | Query and checks | The whole search |
|---|---|---|---|---|
| No rebuild, in two runs | 15/27, 16/28 | 61/114, 68/160 | 16/29, 18/35 | **150/274, 162/285** |
| In the copy | 17/60 | 199/494 | 29/74 | 460/1,104 |

Clients had seen a p99 of 340 to 540 ms, on other days. **The target of 200 is missed:** two drains and two refreshes are 150 ms at their medians.
In a rebuild a refresh takes three times as long, also while nothing is copied. Waiting writers send ten times as many bulks, and each that runs beside another leaves a segment.

## What a stream costs, and where a write's wait goes
A [throwaway build](an-index-on-many-shards-trace.patch) stepped through fixed streams and chunks every 2 s, beside 1,250 writes a second. It is one run, on that busy host. A write's wait is that for both layouts, as median/p99 in ms.

| Streams of each of two agents, and chunk | Copied a second | Wait | Verified a second | Wait |
|---|---|---|---|---|
| None | | 8/40 | | 7/38 |
| 1 of 3,000 | 26,000 | 10/41 | 21,000 | 7/66 |
| 2 of 500, about the throttle's choice | 39,000 | 14/52 | 30,000 | 10/119 |
| 2 of 3,000 | 49,000 | 13/53 | 33,000 | 10/40 |
| 4 of 500 | 59,000 | 26/79 | 57,000 | 15/56 |
| 4 of 3,000 | 76,000 | 32/108 | 67,000 | 16/61 |
| 4 of 2,000, copied to one shard of the index at a time | 54,000 | 16/67 | 63,000 | 15/70 |
| 8 of those | 85,000 | 29/80 | 102,000 | 32/131 |

With nothing copied, OpenSearch counts 2/14 ms for a live bulk, and over the whole copy the agent saw about 3 ms more. A write waits for its courier's bulk under way and then its own, on the slower of two layouts, which gives the 40.

The throttle lets the median rise by a quarter, which is one or two streams. With the throttle on, the copy took 90 s on that host. **Half of `_reindex`'s speed is missed, and no change here made a rebuild on 4 shards faster.**
It needs 50,000 documents a second copied and verified together, which by the table would triple the median wait. Chunks of 3,000 copy a quarter more at the same wait, and are the next thing to try. Sending to one shard at a time gains about as much.

**Verification that follows the copy was not built.** Its streams raise the wait about as the copy's do, so under one throttle the two would only take turns.

## Why a scan costs more after writes
The same patch has a script that times a scan by OpenSearch's CPU, on one shard of 200,000 documents.

| | µs a document |
|---|---|
| Untouched | 8 to 12 |
| 0.03% rewritten | 10 to 14 |
| 0.13% | 15 |
| 1.1% | 18 to 21 |
| The same, with no sources | 24 |

A page is read in sequence only if it has no gap. One rewritten document in a page of 1,000 has each of the others decompressed by itself, and an id is stored with its source, so leaving sources out saves nothing.
Under load a page took 46 to 50 µs a document in the agent, with its transfer, parsing and digests, which were not timed apart. Making and comparing took 35 to 50, and the versions 18 to 37.
A scan close behind the copy would meet few gaps, and save about 10 of those 120.
