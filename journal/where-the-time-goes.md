# Where the time goes at full size

## The question
One machine carries a quarter of Quillmark's load at most, and its shards share their cores. So it cannot say where the time of the whole job goes:
with 45 million employees on 64 shards, 300 routers and 25,000 writes a second, how long does each phase take on each shard, what are the machines doing meanwhile, and why are the last ones last?

## The method
[`bin/machine`](../docs/internals/benchmarks.md#on-your-own-machines) ran the split and the extraction together, there and back and on to contract, on 99 shared virtual machines with 516 cores:
64 shards of 4 cores, each with its agent; the leave server with 8 cores and its agent; 20 machines of 15 routers; five controllers; eight load generators, and the operator's.
The load was 25,000 writes and as many reads a second on the employees, and 250 of each on a million leave requests, through the service route and 256 sessions of the port. No index ran.

The network is tunnelled through the machines' own cores, with a round trip of 2 ms or more. Processors differ up to twofold, and the hosts take some of their time. So **each run is one run on other machines**, with a fresh seed,
and a gap of under a third means nothing. Routers ran without the optimising compiler. Every run's histories and both layouts were checked, with no violation.

- Shards' phases come from the status, about twice a second. Machines' time comes from the kernel's counters each second, and sessions' states from four samples a second.
- "Computing" less its two parts is mostly the tunnel, so it is the cost of sending.
- Latencies are exact to 5%. A failed write counts as infinitely slow, so a p99 of "Failed" means that over 1% did.
- Between the last cutover and `verify`, the generators read both layouts in one snapshot for about a minute. That is what a backup does, and it is in no row of the tables.

## The limit
**The split: 21 s.** Each shard ran the offline split on its own machine, with no load, triggers or compare, on all four cores: 15.6 s for the median shard, and 21.3 s for the slowest.
The live load alone takes about 40% of a shard's cores, so beside it the median shard could need 26 s, and the slowest 35.

**The extraction: about 2 s**, by estimate. Two million rows take 2.2 to 3.2 s offline on 8 cores. A handoff needs about six round trips, which is 15 ms here.

## Run 1: before any change for servers or the peak
At `22b3bea4`. It is the first run in which both reached contract, but over 400,000 requests failed on the way.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 18 | 230 | 740 | 0 |
| start: expanded | 6.1 | 6.1 | 8.2 |  |  |  |  |  |
| start: copied | 97.3 | 144.7 | 200.4 |  |  |  |  |  |
| start: verified | 102.1 | 144.7 | 205.6 | 205.6 | 27 | Failed | 7,334 | 98,934 |
| cutover | 2.0 | 2.0 | 2.0 | 2.9 | 18 | Failed | 3,528 | 1,898 |
| rollback | 1.7 | 1.7 | 1.7 | 2.5 | 16 | Failed | 3,528 | 2,679 |
| second cutover | 2.2 | 2.2 | 2.2 | 2.8 | 17 | Failed | 3,704 | 2,779 |
| verify |  |  |  | 94.2 | 20 | Failed | 12,543 | 104,945 |
| approve |  |  |  | 1.1 | 21 | Failed | 8,086 | 2,610 |
| contract |  |  |  | 5.9 | 20 | Failed | 8,086 | 8,614 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 50% | 31% | 10% | 3% | 8% | 40% | 28% | 2.2 |
| 1 × leave | 83% | 69% | 2% | 0% | 1% | 16% | 69% | 15.8 |
| 20 × routers | 49% | 0% | 40% | 0% | 14% | 38% | 26% | 10.0 |
| 5 × controller | 22% | 0% | 14% | 1% | 14% | 63% | 10% | 2.2 |
| 8 × load | 26% | 0% | 16% | 0% | 22% | 53% | 12% | 9.4 |

- The shards' time, by their status: 41% backfill: writes are queueing; pN N ms, 30% backfill, 23% verified, 4% backfill: too many writes have lately taken over N ms, 2% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 32.52 idle, 1.27 running, 0.34 IO:WALSync, 0.31 LWLock:WALWrite, 0.15 in transaction.
- A leave server's sessions, on average: 709.00 idle, 61.91 LWLock:LockManager, 21.91 Lock:advisory, 7.97 running, 4.71 IPC:ProcArrayGroupUpdate.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 54 | 205.6 | 1519 | Failed | 80% | 4% | 84% backfill: writes are queueing; pN N ms, 12% backfill, 2% verify: writes are queueing; pN N ms, 1% verify, 1% expand |
| 19 | 178.9 | 921 | 1,094 | 68% | 2% | 69% backfill: writes are queueing; pN N ms, 20% backfill, 6% backfill: too many writes have lately taken over N ms, 2% verify: writes are queueing; pN N ms, 2% verify |
| 17 | 164.2 | 354 | 609 | 52% | 31% | 45% backfill: writes are queueing; pN N ms, 40% backfill, 4% verify: writes are queueing; pN N ms, 4% verify: too many writes have lately taken over N ms, 3% backfill: too many writes have lately taken over N ms |
| 43 | 157.2 | 318 | 526 | 57% | 19% | 53% backfill: writes are queueing; pN N ms, 26% backfill, 13% backfill: too many writes have lately taken over N ms, 3% verify: writes are queueing; pN N ms, 3% verify: too many writes have lately taken over N ms |
| 22 | 150.6 | 341 | 356 | 57% | 20% | 41% backfill: writes are queueing; pN N ms, 32% backfill, 20% backfill: too many writes have lately taken over N ms, 3% verify, 2% expand |
| 59, the median | 102.1 | 429 | 266 | 53% | 2% | 53% backfill: writes are queueing; pN N ms, 37% backfill, 8% verify: writes are queueing; pN N ms, 1% expand, 1% verified |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 15 | 110 | 672 | 0 |
| start: expanded | 15.8 | 15.8 | 20.9 |  |  |  |  |  |
| start: copied | 92.7 | 92.7 | 92.7 |  |  |  |  |  |
| start: verified | 92.7 | 92.7 | 92.7 | 95.1 | 1,206 | Failed | 16,009 | 1,759 |
| cutover | 30.8 | 49.7 | 52.3 | 60.3 | 30,187 | Failed | 46,830 | 10,976 |
| rollback | 36.7 | 44.4 | 46.7 | 49.4 | 26,077 | Failed | 40,454 | 3,633 |
| second cutover | 24.3 | 39.8 | 45.4 | 45.4 | 27,381 | Failed | 36,693 | 2,398 |
| verify |  |  |  | 48.8 | Failed | Failed | 44,600 | 14,190 |
| approve |  |  |  | 2.8 | Failed | Failed | 38,527 | 1,277 |
| contract |  |  |  | 123.2 | 4,288 | Failed | 46,830 | 11,831 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 54% | 35% | 11% | 3% | 7% | 36% | 31% | 2.2 |
| 1 × leave | 82% | 69% | 2% | 0% | 1% | 17% | 68% | 16.2 |
| 20 × routers | 48% | 0% | 39% | 0% | 12% | 39% | 24% | 9.9 |
| 5 × controller | 21% | 0% | 13% | 1% | 15% | 64% | 9% | 2.0 |
| 8 × load | 26% | 0% | 16% | 0% | 19% | 54% | 12% | 9.4 |

- The shards' time, by their status: 53% backfill, 21% backfill: writes are queueing; pN N ms, 16% expand, 4% expand: mirror_unavailable, 3% verified.
- A shard server's sessions, on average: 30.91 idle, 1.43 running, 0.38 LWLock:WALWrite, 0.36 IO:WALSync, 0.18 in transaction.
- A leave server's sessions, on average: 676.07 idle, 56.15 LWLock:LockManager, 25.97 Lock:advisory, 8.76 running, 7.03 IPC:ProcArrayGroupUpdate.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 63 | 92.7 | 4 | Failed | 55% | 2% | 62% backfill, 21% expand, 13% backfill: writes are queueing; pN N ms, 3% verified, 3% backfill: held_up |
| 62 | 92.7 | 4 | Failed | 52% | 4% | 62% backfill, 21% expand, 15% backfill: writes are queueing; pN N ms, 3% verified |
| 61 | 92.7 | 4 | Failed | 52% | 11% | 69% backfill, 21% expand, 8% backfill: writes are queueing; pN N ms, 3% verified |
| 60 | 92.7 | 4 | Failed | 49% | 4% | 64% backfill, 21% expand, 8% backfill: writes are queueing; pN N ms, 5% backfill: held_up, 3% verified |
| 59 | 92.7 | 4 | Failed | 53% | 2% | 59% backfill, 21% expand, 18% backfill: writes are queueing; pN N ms, 3% verified |
| 31, the median | 92.7 | 4 | Failed | 53% | 2% | 56% backfill, 21% backfill: writes are queueing; pN N ms, 21% expand, 3% verified |

### What it showed
- **The split took ten times the limit, and its machines mostly waited.** They were 40% idle, with 1.3 sessions running on four cores. The throttle held them back for 45% of their time, for a latency that they had before the start too.
- **Its tail was 61 s.** The last two shards had more work, the hottest records. The next three had slower machines, of which the host took 19 to 31%.
- **The hottest shard failed 700 writes a second** from `start` to the end, and made nearly all of the split's failures.
- **The extraction's server was busy, with fighting.** Its 64 agents had 700 to 1,700 sessions there. Of those, 60 to 270 waited for PostgreSQL's lock table while 8 ran. Shared slots alone had not ended that.
- The leading controller was in back-to-back full collections of half a second during the extraction's handoffs. Its live heap is only 55 MB, as run 2 showed, so that was garbage. It did not recur.

So the work was: fold the hot record's writes, give the leave server one owner and one step for all links, and mend the throttle.

## Run 2: with folding, the tick, one owner and joint handoffs
At `e1307b0d` with the joint handoff (`774d4cec`), and the old throttle. **The extraction's throttle was turned off at 250 s,** when it had nearly stopped.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 11 | 87 | 293 | 0 |
| start: expanded | 5.0 | 8.0 | 8.0 |  |  |  |  |  |
| start: copied | 64.0 | 91.4 | 155.3 |  |  |  |  |  |
| start: verified | 68.2 | 97.2 | 168.3 | 168.6 | 14 | 155 | 1,094 | 665 |
| cutover | 2.3 | 2.3 | 2.3 | 2.3 | 11 | 71 | 356 | 0 |
| rollback | 1.6 | 1.6 | 2.5 | 2.2 | 12 | 56 | 241 | 0 |
| second cutover | 1.7 | 1.7 | 1.7 | 1.8 | 12 | 53 | 155 | 0 |
| verify |  |  |  | 41.7 | 14 | Failed | 4,084 | 37,786 |
| approve |  |  |  | 1.3 | 15 | Failed | 1,466 | 1,003 |
| contract |  |  |  | 5.0 | 16 | Failed | 3,360 | 3,790 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 54% | 36% | 9% | 3% | 4% | 39% | 28% | 2.3 |
| 1 × leave | 66% | 22% | 33% | 1% | 2% | 31% | 50% | 11.8 |
| 20 × routers | 51% | 0% | 40% | 0% | 6% | 43% | 19% | 10.2 |
| 5 × controller | 28% | 0% | 16% | 1% | 18% | 54% | 13% | 2.1 |
| 8 × load | 30% | 0% | 18% | 0% | 11% | 59% | 10% | 9.8 |

- The shards' time, by their status: 30% backfill: writes are queueing; pN N ms, 30% verified, 26% backfill, 9% backfill: too many writes have lately taken over N ms, 2% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 28.51 idle, 1.51 running, 0.34 IO:WALSync, 0.19 LWLock:WALWrite, 0.06 in transaction.
- A leave server's sessions, on average: 28.82 idle, 1.70 running, 0.40 LWLock:WALWrite, 0.37 IO:WALSync, 0.09 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 61 | 168.3 | 1512 | 777 | 70% | 7% | 68% backfill: writes are queueing; pN N ms, 21% backfill, 7% verify: writes are queueing; pN N ms, 3% verify, 1% backfill: too many writes have lately taken over N ms |
| 55 | 109.4 | 718 | 116 | 64% | 11% | 48% backfill: writes are queueing; pN N ms, 33% backfill, 10% backfill: too many writes have lately taken over N ms, 4% verify: writes are queueing; pN N ms, 4% verify: too many writes have lately taken over N ms |
| 53 | 108.4 | 351 | 68 | 64% | 1% | 36% backfill: writes are queueing; pN N ms, 33% backfill, 25% backfill: too many writes have lately taken over N ms, 2% verify: writes are queueing; pN N ms, 1% verified |
| 41 | 108.4 | 346 | 78 | 71% | 2% | 47% backfill: writes are queueing; pN N ms, 29% backfill, 10% backfill: too many writes have lately taken over N ms, 6% verify, 4% verify: too many writes have lately taken over N ms |
| 60 | 98.1 | 413 | 71 | 64% | 4% | 39% backfill: writes are queueing; pN N ms, 32% backfill, 18% backfill: too many writes have lately taken over N ms, 5% verify, 3% verify: writes are queueing; pN N ms |
| 42, the median | 68.2 | 375 | 91 | 56% | 3% | 57% backfill: writes are queueing; pN N ms, 22% backfill, 10% backfill: too many writes have lately taken over N ms, 4% verify, 2% expand |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 16 | 95 | 356 | 0 |
| start: expanded | 14.2 | 22.5 | 22.5 |  |  |  |  |  |
| start: copied | 251.8 | 251.8 | 253.7 |  |  |  |  |  |
| start: verified | 251.8 | 279.3 | 281.1 | 281.1 | 56 | 640 | 2,063 | 0 |
| cutover | 8.6 | 8.6 | 8.6 | 10.9 | 2,274 | Failed | 10,835 | 330 |
| rollback | 13.1 | 15.7 | 15.7 | 15.8 | 8,914 | Failed | 16,009 | 89 |
| second cutover | 6.6 | 9.2 | 14.3 | 14.8 | 7,701 | Failed | 13,829 | 82 |
| verify |  |  |  | 23.4 | 9,360 | Failed | 14,521 | 1,294 |
| approve |  |  |  | 3.1 | 8,086 | 10,319 | 12,543 | 0 |
| contract |  |  |  | 33.0 | 17 | 6,985 | 8,914 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 46% | 27% | 8% | 3% | 4% | 48% | 20% | 10.9 |
| 1 × leave | 67% | 22% | 32% | 1% | 3% | 29% | 52% | 11.3 |
| 20 × routers | 50% | 0% | 39% | 0% | 5% | 45% | 18% | 10.2 |
| 5 × controller | 25% | 0% | 13% | 1% | 15% | 60% | 11% | 2.0 |
| 8 × load | 32% | 0% | 20% | 0% | 9% | 59% | 11% | 9.9 |

- The shards' time, by their status: 69% backfill: writes are queueing; pN N ms, 13% backfill, 5% backfill: too many writes have lately taken over N ms, 5% verified, 3% expand.
- A shard server's sessions, on average: 28.26 idle, 1.09 running, 0.30 IO:WALSync, 0.11 LWLock:WALWrite, 0.09 in transaction.
- A leave server's sessions, on average: 31.01 idle, 1.76 running, 0.43 IO:WALSync, 0.42 LWLock:WALWrite, 0.10 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 26 | 281.1 | 4 | 580 | 62% | 1% | 68% backfill: writes are queueing; pN N ms, 14% backfill: too many writes have lately taken over N ms, 7% verify: writes are queueing; pN N ms, 5% expand, 2% backfill |
| 20 | 281.1 | 4 | 816 | 64% | 1% | 80% backfill: writes are queueing; pN N ms, 8% verify: writes are queueing; pN N ms, 7% backfill: too many writes have lately taken over N ms, 2% expand, 2% backfill |
| 63 | 279.3 | 4 | 580 | 48% | 2% | 77% backfill: writes are queueing; pN N ms, 7% verify: writes are queueing; pN N ms, 5% backfill: too many writes have lately taken over N ms, 5% expand, 4% backfill |
| 60 | 279.3 | 4 | 580 | 55% | 2% | 77% backfill: writes are queueing; pN N ms, 8% verify: writes are queueing; pN N ms, 7% backfill: too many writes have lately taken over N ms, 4% expand, 3% backfill |
| 56 | 279.3 | 4 | 672 | 47% | 4% | 75% backfill: writes are queueing; pN N ms, 10% backfill: too many writes have lately taken over N ms, 8% verify: writes are queueing; pN N ms, 5% expand, 1% backfill |
| 58, the median | 251.8 | 4 | 477 | 48% | 1% | 78% backfill: writes are queueing; pN N ms, 9% backfill: too many writes have lately taken over N ms, 8% backfill, 5% expand, 1% verified |

### What it showed
- **Folding carried the hot record through the copy and the handoffs:** 665 failed writes, against 106,000.
- **An open snapshot after cutover brought five hot shards down,** at 2,000 failed writes a second on the hottest, and two stayed down after it had ended. Their sessions waited for the caches of multixacts.
  Our reading is that each call leaves dead rows of the hot record that cannot be pruned, and the next call walks them.
- **The leave server's sessions fell from 1,700 to 35,** and to 290 with the port's. Nothing failed in its `start`. But one agent now throttled 64 links with four writes a second each, and took a p99 of 5 ms for a queue.
- **After cutover that server could not carry 250 writes a second.** It was 90% busy, with 4.7 cores in PostgreSQL and 1.8 in its agent, and 50 to 85 sealed transactions waited for their landings.
- The agent took 2.6 cores before cutover. A quarter of its samples were in the links' looks, and a fifth in its reports.

## Run 3: with the fourth throttle, and one lookup of a record for each call
At `293fa6ec`, with the product's defaults throughout. These hosts were busier: they took half of two shards' processors, and a quarter of the leave server's.

Offline, the split took the median shard 15.0 s, and the slowest 26.1 s.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 13 | 155 | 2,764 | 0 |
| start: expanded | 6.7 | 8.0 | 10.9 |  |  |  |  |  |
| start: copied | 55.8 | 85.6 | 224.2 |  |  |  |  |  |
| start: verified | 57.0 | 89.9 | 227.1 | 227.4 | 16 | 241 | 8,086 | 1,272 |
| cutover | 2.6 | 2.6 | 2.6 | 3.2 | 18 | 266 | 816 | 0 |
| rollback | 1.8 | 1.8 | 1.8 | 2.4 | 17 | 163 | 900 | 0 |
| second cutover | 1.8 | 1.8 | 1.8 | 2.2 | 16 | 116 | 323 | 0 |
| verify |  |  |  | 91.8 | 16 | 308 | 4,288 | 0 |
| approve |  |  |  | 3.3 | 16 | 78 | 171 | 0 |
| contract |  |  |  | 4.1 | 16 | 219 | 777 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 52% | 35% | 9% | 3% | 9% | 37% | 31% | 2.1 |
| 1 × leave | 53% | 24% | 25% | 1% | 23% | 23% | 57% | 9.9 |
| 20 × routers | 49% | 0% | 39% | 0% | 12% | 39% | 24% | 9.8 |
| 5 × controller | 22% | 0% | 14% | 1% | 12% | 66% | 9% | 2.3 |
| 8 × load | 28% | 0% | 17% | 0% | 8% | 65% | 8% | 9.5 |

- The shards' time, by their status: 38% verified, 37% backfill, 21% backfill: writes are queueing; pN N ms, 2% verify, 2% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 32.34 idle, 1.57 running, 0.38 IO:WALSync, 0.25 LWLock:WALWrite, 0.16 in transaction.
- A leave server's sessions, on average: 41.99 idle, 5.74 in transaction, 2.73 running, 2.28 LWLock:LockManager, 1.08 LWLock:WALWrite.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 54 | 227.1 | 483 | 3,200 | 39% | 48% | 60% backfill: writes are queueing; pN N ms, 36% backfill, 2% verify, 1% expand, 1% verify: writes are queueing; pN N ms |
| 46 | 224.2 | 342 | 777 | 39% | 50% | 52% backfill, 47% backfill: writes are queueing; pN N ms, 1% expand, 1% verified |
| 14 | 108.3 | 314 | 253 | 55% | 28% | 67% backfill, 28% backfill: writes are queueing; pN N ms, 3% expand: held_up, 1% expand, 1% verified |
| 8 | 106.2 | 1518 | 1,539 | 66% | 7% | 49% backfill: writes are queueing; pN N ms, 32% backfill, 11% verify: writes are queueing; pN N ms, 4% backfill: too many writes have lately taken over N ms, 4% verify |
| 41 | 104.4 | 361 | 208 | 55% | 23% | 56% backfill, 41% backfill: writes are queueing; pN N ms, 1% verify: writes are queueing; pN N ms, 1% verified |
| 60, the median | 57.0 | 562 | 128 | 64% | 3% | 56% backfill, 33% backfill: writes are queueing; pN N ms, 3% expand, 3% verify: writes are queueing; pN N ms, 3% verified |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 18 | 110 | 412 | 0 |
| start: expanded | 21.8 | 31.9 | 40.3 |  |  |  |  |  |
| start: copied | 73.7 | 73.7 | 73.7 |  |  |  |  |  |
| start: verified | 73.7 | 73.7 | 76.3 | 76.4 | 208 | 8,490 | 11,946 | 242 |
| cutover | 7.6 | 7.6 | 13.1 | 12.5 | 3,200 | Failed | 11,377 | 233 |
| rollback | 13.2 | 13.2 | 15.7 | 15.8 | 6,335 | Failed | 13,171 | 150 |
| second cutover | 6.9 | 6.9 | 6.9 | 9.7 | 356 | 2,902 | 5,746 | 0 |
| verify |  |  |  | 35.4 | 180 | 2,166 | 4,084 | 13 |
| approve |  |  |  | 3.0 | 2,388 | Failed | 6,034 | 203 |
| contract |  |  |  | 41.9 | 28 | 6,985 | 8,086 | 148 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 55% | 38% | 9% | 3% | 9% | 34% | 33% | 2.2 |
| 1 × leave | 50% | 21% | 25% | 1% | 24% | 25% | 55% | 10.2 |
| 20 × routers | 49% | 0% | 39% | 0% | 12% | 39% | 24% | 9.8 |
| 5 × controller | 22% | 0% | 15% | 1% | 11% | 67% | 9% | 2.4 |
| 8 × load | 28% | 0% | 17% | 0% | 8% | 64% | 8% | 9.4 |

- The shards' time, by their status: 54% backfill, 22% expand, 19% backfill: writes are queueing; pN N ms, 4% verified, 1% backfill: too many writes have lately taken over N ms.
- A shard server's sessions, on average: 31.44 idle, 1.72 running, 0.39 IO:WALSync, 0.28 LWLock:WALWrite, 0.17 in transaction.
- A leave server's sessions, on average: 24.63 idle, 2.03 running, 1.19 LWLock:WALWrite, 0.47 IO:WALSync, 0.09 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 54 | 76.3 | 4 | Failed | 34% | 57% | 45% expand, 34% backfill: writes are queueing; pN N ms, 14% backfill, 3% verified, 3% verify |
| 63 | 73.7 | 4 | 7,334 | 52% | 12% | 61% backfill: writes are queueing; pN N ms, 21% expand, 14% backfill, 4% verified |
| 62 | 73.7 | 4 | 8,490 | 52% | 3% | 50% backfill: writes are queueing; pN N ms, 25% expand, 18% backfill, 4% backfill: too many writes have lately taken over N ms, 4% verified |
| 61 | 73.7 | 4 | Failed | 43% | 0% | 71% backfill, 21% expand, 4% backfill: writes are queueing; pN N ms, 4% verified |
| 60 | 73.7 | 4 | 8,914 | 59% | 3% | 75% backfill, 21% expand, 4% verified |
| 31, the median | 73.7 | 4 | 8,490 | 64% | 10% | 79% backfill, 18% expand, 4% verified |

### What it showed
- **Nine tenths of the split took 90 s, and the last two shards 227.** Both had slower machines, of which the host took half. The hottest shard was no longer last.
- **The hot records now outlast an open snapshot.** While it was open 29,839 writes still failed, against 128,504 in run 2. Afterwards 34 did, against 106,180.
- The throttle no longer starves many links. The extraction was verified in 76 s, but at a median write of 208 ms.
- After the extraction's cutover, 150 samples of its server found on average 73 sessions that had sealed and waited for their landing, 5 that waited for an advisory lock inside the seal, and 4 that ran.
  PostgreSQL took 2.9 cores and the agent 1.4.

## The three runs side by side

| | Run 1 | Run 2 | Run 3 | The limit |
|---|---|---|---|---|
| The split verified, s: half of the shards; 90%; the last | 102; 145; 206 | 68; 97; 168 | 57; 90; 227 | 15 to 16; the last 21 to 26 |
| Failed requests for employees, after the warm-up | 392,995 | 235,349 | 31,145 | |
| Of those, not while the snapshot was open | 255,690 | 106,845 | 1,306 | |
| The extraction verified, s | 95 | 281 | 76 | 2 |
| Its handoffs, s | 45 to 60 | 11 to 16 | 10 to 16 | 0.015 |
| Its contract, s | 123 | 33 | 42 | |
| Failed leave requests, after the warm-up | 60,494 | 2,058 | 1,077 | |
| Failed requests in the cold start | 106 | 100 | 257 | |

Each run had about 25 million requests.

## What stands in the way
1. **The split's bulk waits for the throttle.** Its median shard is at 3.8 times the limit, or 2.3 times what the load leaves room for. Shards are 37% idle, with 1.6 sessions running on four cores, although the copy has its floor.
   Their write p99 is 87 to 230 ms before any copy, so little of it is the copy's to give back. The next thing to try is a floor by idle processors.
2. **Its tail is slower machines,** and a shard's copy cannot move to another, since it runs inside that server. Those two were 39% busy and had no processor left. Only less work for each row would shorten it.
3. **A hot record under an open snapshot** still fails writes, since each call walks the dead rows of all earlier ones. Fewer calls, by a tick that grows past 8 ms, would make fewer of them.
4. **The extraction's commits wait for their landings,** on a server whose processors are not full. So it is coordination: one agent lands for 64 old shards, 2 ms away. Where a landing's time goes there is not yet traced.
5. **Its handoffs take a thousand times the limit,** and twice to four times what they take on one machine. They begin with cold sessions on the other side, and end in that queue.
