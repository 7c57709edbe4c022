# A trial of the peak

This trial ran on `b1912c30`, which is what "today" means below. It led to [folding](folding.md) and [a shard's tick](a-shards-tick.md). Its code is in `peak-trial-1.patch` to `-4.patch`, which apply to that commit.

**A call to a shard is dear, and a record in it is cheap.** Fewer calls doubled the mirrored load served, and carried a hot record. Two router changes ended the collapse. **Twice the peer's speed was not reached.**

All runs had 7 of 32 virtual cores on a busy host, where 100 ms stalls came even with no migration. Trust CPU time more than p99s. Each figure is one run. No checked run broke a promise. Rates are writes a second, with as many reads.

## 1. Where the CPU goes
14 shards, 2 routers, 2 agents. Here 1,370 a second stands for 6,250 on 32 cores, and 5,470 for 25,000.

|µs for one write and one read|Today, 1,370|Today, mirrored|Patched, mirrored, 5,470|
|---|---|---|---|
|PostgreSQL|1,175|1,830|605|
|Agents' lanes|330|360|80|
|Agents' loops and upkeep|310|350|85|
|Routers|330|335|155|
|Load generator|335|370|150|
|Controllers|110|100|30|
|**All**|**2,590**|**3,345**|**1,105**|

The kernel is 29% of the first column. Profiles are flat: nearly every request travels alone, and runs from cold caches.

|PostgreSQL, µs a call|One busy session|40 taking turns|
|---|---|---|
|Routed read; plain `SELECT`|97; 41|420; 208|
|Mirrored write|830|1,400|
|Group of 4; of 16|1,490; 3,040|2,270; 4,140|
|Four writes to one record|2,910|3,450|

An idle shard costs 0.005 cores. A router's compilers take 7 CPU-seconds to warm up. **A split costs about 2 CPU-seconds a shard before any rows,** of which looks take 0.4 and catalog lookups 0.15.

### Changes, added one by one in one run

|Cores in all (PostgreSQL's)|No migration, 2,740|Mirrored, 2,000|
|---|---|---|
|Today, first and last|5.3, 5.1 (2.6)|5.0, 5.4 (2.9, 3.2)|
|**Fold:** decide a group in memory, store each record once|5.4 (2.8), with a stall|4.6 (2.7)|
|One lane a shard|5.1 (2.4)|4.7 (2.7)|
|**Tick:** groups start 5 ms apart|4.6 (2.1)|4.4 (2.5)|
|**Reads ride** in the writes' call|3.8 (1.7)|4.5 (3.0), with a stall|
|An 8 ms tick|**3.5 (1.4)**|**3.8 (2.1)**|

The tick adds about 4 ms to the median. As committed, it grows with an agent's busy lanes, up to 8 ms.

|Mirrored, one run|Today: p99, ms|Patched|
|---|---|---|
|1,370|82; 8 in another run|17, and no CPU saved|
|2,740|102|24|
|5,470|3,097; **half is served**|155; **all is served**, on 6.0 cores|

A split at 1,370 still took 17 s at a p99 of 95 ms (today: 18 s, 143).

### Roofline for 32 cores (estimates)
A write and a read cost about 0.55 ms at the margin: 14 cores at 25,000. A call costs 1.8 ms more, so 64 shards at 125 calls a second take another 14. The p99 failed above about 70% busy, which is 22 cores.

So carrying the peak through a split needs these patches, **and** either 16 shards (17 cores) or half the cost of a call with the generator elsewhere (17). The 5 cores left would split 4.5 million records in about 2 minutes.

**45 million records in 60 s cannot fit.** That takes 79 cores today, and 16 at the offline limit's cost.

## 2. The hot record
One shard, two agents, 1.5 ms of `commit_delay`. The record has about 8 periods.

|Its writes a second|Today: p99, ms|Folded|
|---|---|---|
|1,200, mirrored|40|11; 143 in a run with a stall|
|1,200, `start` to verified|213, in 16.6 s|37, in 5.9 s|
|3,000, mirrored|**Not carried:** 5,988|21|
|3,000, `start` to verified|Not run|60, in 12.4 s; none failed|

Each folded write keeps its own version, condition and reply. It applies only where nothing could tell: a record is one row, with no trigger, further constraint or index, publication or synchronous standby. **After cutover, repeated keys still take the old rounds,** since a state that does not fit must be refused.

## 3. The collapse
Four shards and both agents share one core, with 8,000 client connections. Capacity is about 2,400.

|Writes a second answered within 1 s|1×|2×|5×|
|---|---|---|---|
|Today|2,315|**214**|**0**|
|Keep a late channel unless HTTP does better|| 437 ||
|Also shed a queue that stands at 150 ms|2,145|**1,900**|**2,384**|
|Also section 1's changes|2,393|4,790|4,011|

Today calls leave the channel for HTTP, agents take 60% of the core, and it stays down when the load falls. With the remedy it recovers within 2 s.

Early shedding has a price: it refused 15 to 98 requests in each cold start, and 8 to 20% at 1×. Four `GateTest` cases fail: a cold start, a draining stall, a slow store and slow searches.

## 4. The split
One shard, 175,000 records, 1,000 a second.

|Today|Seconds|
|---|---|
|Rehearsal|1.3|
|Tables, functions, swap, facts, a look|1.0|
|Copy with its index, and 80% of verification|7.4|
|Attach, `ANALYZE`, foreign key|0.6|
|The rest of verification; the report|1.0; 0.3|

With four streams a row costs an estimated 8.7 µs: the copy 5, verification 3. The limit's insert and index cost 1.8.

**The throttle leaves 2 to 3 of the 7 cores idle.** It answers stalls that the copy did not cause; its rests are only about 3% by design. Fixed paces of 2, 3, 4 and 5 streams passed 26, 36, 51 and 59 thousand records a second.

|| Seconds (write p99, ms)|
|---|---|
|Peer; offline limit|11.6 (43); 2.6|
|Today|11.6 (24), 13.6 (24)|
|Patched, same throttle|**9.8 (18), 11.2 (19.5)**, 14.7 (142), 16.8 (72)|
|With a looser aim and a higher start|10.5 (29), 20.5 (26)|
|3 fixed streams|8.5 (31)|
|4 fixed streams|**7.1** (191), **7.6** (33), **7.7** (31)|

The patches cut the mirrored load's PostgreSQL time from 1.5 cores to 0.6. Expand's slow writes were 34 and 55 in the good runs, against about 90. The two bad runs each had an untraced stall of over 200 ms at expand.

So the best is **1.2 times the peer held, or 1.6 not held.** Twice is 5.8 s, which allows only 58 slow writes. Expand and attach took 77 in a traced run.

## What failed
- Huge pages for PostgreSQL's heap, and pinning its sessions: no gain beyond the noise.
- `SCHED_IDLE` for the copy: slower, with a worse p99.
- `fsync` off: the slow writes stayed.
- Opening the copy's sessions early; keeping one for looks: no visible gain.

## What to build, in order
|| Should reach (estimates where not shown above)|
|---|---|
|1. Keep the channel, and shed early. Exempt searches, and shed only a queue that grows.|Goodput flat to 5×|
|2. Fold. Have the store say whether it can, and extend it to standbys, plain indexes and the time after cutover.|3,000 a second on a record, p99 about 21 ms|
|3. Reads ride, one lane, the tick. Open a second lane when a call hangs, or reads wait behind it.|Twice today's mirrored rate|
|4. Warm the writer's session before each swap.|Under 30 slow writes for all steps|
|5. Give the throttle a floor while the median is well, and let it ignore lone stalls.|With 4: 7.5 to 8.5 s, held|
|6. Compute facts once, not five times. Cache catalog lookups, and copy before the first look.|First chunk at 1.4 s|
|7. Build the index after the copy, as in `staged-copy.md`.|With 4 to 6: about 5.7 s, twice the peer|

## The patches
They apply to `b1912c30`. `bin/bench account` gives these tables, and `Knobs` switches each change. One patched split went through cutover, rollback and contract; contract's p99 was 91 ms.

Of 140 selected tests, 128 pass. Besides `GateTest`'s four, two in `LanesTest` expect the old grouping. Six expect lone writes to use `write_one`, and pass with `TRIAL_FOLD=1`. The whole suite, the lint, moves and indexes were not run, and folding has no test of its own.
