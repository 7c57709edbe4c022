# Where the time goes at full size

## The question
One machine carries a quarter of Quillmark's load at most, and its shards share their cores. So it cannot say where the time of the whole job goes:
with 45 million employees on 64 shards, 300 routers and 25,000 writes a second, how long does each phase take on each shard, what are the machines doing meanwhile, and why are the last ones last?

A second question came once the job had reached contract: what does each kind of lost machine cost at that size? On one machine a killed process closes its sockets, and its load is a tenth.
A silent machine, 15 routers that start into 2,500 requests a second, and 300 routers that turn to one agent need separate machines.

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

## Run 4: the same product, with lost machines
At `e5c67065`, with a standby for the last shard. The faults came between the last cutover and `verify`, and [have their own entry](lost-machines.md).

Offline, the split took the median shard 14.9 s, and the slowest 22.7 s.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 11 | 91 | 374 | 0 |
| start: expanded | 6.9 | 6.9 | 6.9 |  |  |  |  |  |
| start: copied | 51.4 | 90.6 | 134.3 |  |  |  |  |  |
| start: verified | 54.9 | 96.5 | 148.7 | 149.1 | 14 | 116 | 2,388 | 0 |
| cutover | 2.2 | 2.2 | 2.2 | 2.3 | 15 | 110 | 339 | 0 |
| rollback | 1.6 | 1.6 | 2.6 | 2.4 | 15 | 78 | 339 | 0 |
| second cutover | 2.7 | 2.7 | 2.7 | 2.7 | 15 | 91 | 241 | 0 |
| verify |  |  |  | 46.0 | 16 | 128 | 900 | 0 |
| approve |  |  |  | 1.5 | 14 | 134 | 501 | 0 |
| contract |  |  |  | 2.8 | 16 | 279 | 857 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 52% | 34% | 9% | 3% | 4% | 41% | 26% | 2.9 |
| 1 × leave | 73% | 33% | 30% | 0% | 2% | 25% | 60% | 12.6 |
| 20 × routers | 50% | 0% | 39% | 0% | 7% | 43% | 20% | 9.7 |
| 5 × controller | 23% | 0% | 15% | 1% | 3% | 74% | 7% | 2.3 |
| 8 × load | 28% | 0% | 17% | 0% | 8% | 64% | 8% | 9.4 |

- The shards' time, by their status: 41% verified, 35% backfill, 19% backfill: writes are queueing; pN N ms, 2% verify, 1% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 34.06 idle, 1.42 running, 0.32 IO:WALSync, 0.17 LWLock:WALWrite, 0.10 in transaction.
- A leave server's sessions, on average: 124.77 idle, 23.87 in transaction, 4.96 LWLock:LockManager, 3.94 running, 1.14 Lock:advisory.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 35 | 148.7 | 422 | 128 | 70% | 5% | 44% backfill, 42% backfill: writes are queueing; pN N ms, 10% verify: writes are queueing; pN N ms, 2% verify, 1% expand |
| 17 | 140.3 | 377 | 208 | 38% | 49% | 52% backfill, 35% backfill: writes are queueing; pN N ms, 8% verify, 3% verify: writes are queueing; pN N ms, 1% expand |
| 22 | 138.4 | 349 | 198 | 37% | 51% | 70% backfill, 18% backfill: writes are queueing; pN N ms, 8% verify, 3% verify: writes are queueing; pN N ms, 1% expand |
| 30 | 110.9 | 921 | 128 | 71% | 1% | 47% backfill: writes are queueing; pN N ms, 47% backfill, 3% verify, 1% expand, 1% verify: writes are queueing; pN N ms |
| 63 | 105.5 | 356 | 128 | 59% | 2% | 67% backfill: writes are queueing; pN N ms, 27% backfill, 2% verify, 1% expand, 1% verify: writes are queueing; pN N ms |
| 43, the median | 54.9 | 326 | 116 | 62% | 4% | 56% backfill, 34% backfill: writes are queueing; pN N ms, 2% expand, 2% verify: writes are queueing; pN N ms, 2% verified |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 11 | 91 | 279 | 0 |
| start: expanded | 18.7 | 23.8 | 26.8 |  |  |  |  |  |
| start: copied | 40.5 | 40.5 | 40.5 |  |  |  |  |  |
| start: verified | 40.5 | 43.7 | 45.3 | 45.4 | 61 | 2,764 | 6,652 | 44 |
| cutover | 6.7 | 6.7 | 9.3 | 11.0 | 2,274 | Failed | 11,377 | 70 |
| rollback | 12.7 | 12.7 | 12.7 | 15.0 | 4,288 | Failed | 10,319 | 108 |
| second cutover | 6.3 | 8.9 | 11.5 | 11.7 | 1,094 | 4,502 | 7,334 | 17 |
| verify |  |  |  | 34.7 | 110 | 777 | 1,616 | 0 |
| approve |  |  |  | 1.7 | 91 | 393 | 477 | 0 |
| contract |  |  |  | 24.6 | 21 | 393 | 900 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 62% | 44% | 10% | 3% | 4% | 31% | 33% | 2.9 |
| 1 × leave | 65% | 22% | 35% | 0% | 2% | 32% | 52% | 12.4 |
| 20 × routers | 50% | 0% | 39% | 0% | 7% | 43% | 20% | 9.6 |
| 5 × controller | 25% | 0% | 17% | 1% | 3% | 72% | 9% | 2.9 |
| 8 × load | 28% | 0% | 17% | 0% | 11% | 61% | 9% | 9.3 |

- The shards' time, by their status: 50% backfill, 24% expand, 17% verified, 5% backfill: writes are queueing; pN N ms, 2% backfill: too many writes have lately taken over N ms.
- A shard server's sessions, on average: 28.93 idle, 1.93 running, 0.36 IO:WALSync, 0.23 LWLock:WALWrite, 0.13 in transaction.
- A leave server's sessions, on average: 23.46 idle, 2.01 running, 0.31 LWLock:WALWrite, 0.30 IO:WALSync, 0.06 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 35 | 45.3 | 4 | 2,507 | 70% | 9% | 32% expand, 26% backfill: writes are queueing; pN N ms, 16% backfill: too many writes have lately taken over N ms, 16% verify: writes are queueing; pN N ms, 5% verified |
| 63 | 43.7 | 4 | 4,084 | 58% | 1% | 33% backfill: writes are queueing; pN N ms, 28% expand, 17% verify: writes are queueing; pN N ms, 11% backfill, 6% backfill: too many writes have lately taken over N ms |
| 61 | 43.7 | 4 | 3,528 | 60% | 0% | 33% expand, 28% backfill, 11% backfill: writes are queueing; pN N ms, 11% verify: too many writes have lately taken over N ms, 6% backfill: too many writes have lately taken over N ms |
| 60 | 43.7 | 4 | 1,964 | 64% | 1% | 33% backfill: writes are queueing; pN N ms, 33% expand, 17% verify: writes are queueing; pN N ms, 11% backfill, 6% verified |
| 54 | 43.7 | 4 | 2,632 | 57% | 0% | 33% expand, 28% backfill: too many writes have lately taken over N ms, 11% backfill: writes are queueing; pN N ms, 11% backfill, 6% verify: too many writes have lately taken over N ms |
| 21, the median | 40.5 | 4 | 2,902 | 57% | 0% | 50% backfill, 44% expand, 6% verified |

### What it showed
- **No request for an employee failed in any step.** Beside the open snapshot 20,670 did, on the two hottest records. [Their cause](folding.md#a-key-that-refers-to-the-hot-record) was the leave requests' foreign key.
- **The throttle is at its bound.** The copy raised the median and the p99 by 27%, and a run counts as held up to a quarter. So the idle 41% cannot be used without slowing writes further, and we left it as it is.
- The extraction was as in run 3. Its faults also showed on 8 shards at 50 writes a second, on 18 machines: handoffs of 6 to 9 s, with waits of 4.7 s.

## Run 5: with cheaper seals and chores, the preload, and folded deletes
At `5146181f2`, with the same faults. **These hosts were the busiest yet:** before `start`, write p99 was 198 ms against run 4's 91, and the leave requests' median 59 against 11.
Two shards copied only 1,300 records a second. We raised the split's target to 2 s after 416 s, and they ended 42 s later.

Offline, the split took the median shard 16.6 s, and the slowest 32.4 s.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 17 | 198 | 900 | 0 |
| start: expanded | 7.6 | 7.6 | 12.8 |  |  |  |  |  |
| start: copied | 69.1 | 125.1 | 456.6 |  |  |  |  |  |
| start: verified | 73.3 | 132.4 | 457.9 | 458.6 | 20 | 526 | 8,086 | 3,044 |
| cutover | 2.1 | 2.1 | 4.4 | 4.4 | 22 | 552 | 1,697 | 0 |
| rollback | 1.9 | 1.9 | 3.3 | 3.3 | 23 | 433 | 1,042 | 0 |
| second cutover | 2.1 | 2.1 | 4.1 | 4.1 | 23 | 777 | 1,871 | 0 |
| verify |  |  |  | 40.3 | 44 | 2,166 | 8,086 | 1,596 |
| approve |  |  |  | 2.2 | 27 | 339 | 609 | 0 |
| contract |  |  |  | 5.8 | 30 | 640 | 1,616 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 50% | 33% | 9% | 3% | 9% | 38% | 29% | 2.3 |
| 1 × leave | 44% | 18% | 20% | 1% | 27% | 28% | 36% | 7.1 |
| 20 × routers | 50% | 0% | 41% | 0% | 13% | 37% | 26% | 10.2 |
| 5 × controller | 22% | 0% | 15% | 1% | 7% | 70% | 9% | 1.4 |
| 8 × load | 32% | 0% | 20% | 0% | 12% | 56% | 10% | 9.6 |

- The shards' time, by their status: 44% verified, 31% backfill, 21% backfill: writes are queueing; pN N ms, 2% verify, 1% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 20.58 idle, 1.53 running, 0.37 IO:WALSync, 0.24 LWLock:WALWrite, 0.11 in transaction.
- A leave server's sessions, on average: 32.90 idle, 1.68 running, 0.78 LWLock:WALWrite, 0.52 IO:WALSync, 0.06 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 63 | 457.9 | 339 | 7,334 | 53% | 36% | 60% backfill: writes are queueing; pN N ms, 38% backfill, 1% expand, 0% verify: writes are queueing; pN N ms, 0% verified |
| 25 | 418.8 | 1513 | 2,764 | 45% | 43% | 49% backfill: writes are queueing; pN N ms, 28% verify: writes are queueing; pN N ms, 21% backfill, 1% verify, 0% expand |
| 5 | 170.8 | 347 | 323 | 51% | 31% | 54% backfill, 37% backfill: writes are queueing; pN N ms, 7% verify, 1% expand, 1% verify: writes are queueing; pN N ms |
| 9 | 149.9 | 322 | 266 | 47% | 38% | 53% backfill, 41% backfill: writes are queueing; pN N ms, 4% verify, 1% expand, 1% verify: writes are queueing; pN N ms |
| 24 | 142.3 | 415 | 308 | 52% | 34% | 57% backfill, 28% backfill: writes are queueing; pN N ms, 7% verify: writes are queueing; pN N ms, 5% verify, 2% expand |
| 14, the median | 73.3 | 325 | 412 | 57% | 7% | 74% backfill, 23% backfill: writes are queueing; pN N ms, 2% verified |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 59 | 455 | 945 | 0 |
| start: expanded | 17.7 | 19.0 | 25.3 |  |  |  |  |  |
| start: copied | 133.4 | 133.4 | 133.4 |  |  |  |  |  |
| start: verified | 133.4 | 133.4 | 134.5 | 134.6 | 105 | 1,539 | 6,335 | 15 |
| cutover | 10.0 | 10.0 | 10.6 | 10.5 | 105 | 4,964 | 9,828 | 5 |
| rollback | 10.3 | 10.3 | 11.5 | 11.6 | 1,616 | 6,034 | 8,914 | 48 |
| second cutover | 7.1 | 7.1 | 7.7 | 8.0 | 189 | 1,466 | 2,902 | 0 |
| verify |  |  |  | 67.4 | 148 | 2,166 | 3,528 | 19 |
| approve |  |  |  | 3.6 | 68 | 580 | 816 | 0 |
| contract |  |  |  | 59.8 | 18 | 323 | 816 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 50% | 33% | 9% | 3% | 9% | 38% | 29% | 2.3 |
| 1 × leave | 44% | 18% | 20% | 1% | 27% | 28% | 36% | 7.1 |
| 20 × routers | 50% | 0% | 41% | 0% | 13% | 37% | 26% | 10.2 |
| 5 × controller | 22% | 0% | 15% | 1% | 7% | 70% | 9% | 1.4 |
| 8 × load | 32% | 0% | 20% | 0% | 12% | 56% | 10% | 9.6 |

- The shards' time, by their status: 68% backfill: writes are queueing; pN N ms, 27% backfill, 3% expand, 1% backfill: too many writes have lately taken over N ms, 1% verified.
- A shard server's sessions, on average: 20.58 idle, 1.52 running, 0.37 IO:WALSync, 0.24 LWLock:WALWrite, 0.11 in transaction.
- A leave server's sessions, on average: 32.92 idle, 1.68 running, 0.78 LWLock:WALWrite, 0.52 IO:WALSync, 0.06 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 25 | 134.5 | 4 | 1,539 | 47% | 41% | 64% backfill: writes are queueing; pN N ms, 32% backfill, 3% expand, 1% verified, 1% verify |
| 63 | 133.4 | 4 | 1,396 | 46% | 42% | 65% backfill: writes are queueing; pN N ms, 29% backfill, 6% expand, 1% verified |
| 61 | 133.4 | 4 | 1,330 | 44% | 5% | 70% backfill: writes are queueing; pN N ms, 23% backfill, 4% expand, 2% backfill: too many writes have lately taken over N ms, 1% verified |
| 60 | 133.4 | 4 | 2,063 | 53% | 17% | 58% backfill: writes are queueing; pN N ms, 34% backfill, 8% expand, 1% verified |
| 59 | 133.4 | 4 | 1,871 | 56% | 20% | 75% backfill: writes are queueing; pN N ms, 21% backfill, 4% expand, 1% verified |
| 31, the median | 133.4 | 4 | 1,616 | 46% | 3% | 72% backfill: writes are queueing; pN N ms, 25% backfill, 2% expand, 1% verified |

### What it showed
- **Nothing failed beside the snapshot,** which was open for 45 to 105 s, against 20,670. Nothing failed in the cold start, against 454, nor on the routers that started into their load, against 1,761.
- **The two last shards had no processor left.** The host took 36 and 43% of them, and the load the rest. One had the hottest record, and the other the standby. They failed 3,000 writes in `start`, although the throttle was near its floor. `verify` failed 1,600 more, on the hottest shard and one other.
  The run cannot tell whether the product has got dearer too: shards' and routers' shares of computing were as in run 4.
- **The extraction's handoffs are little better:** 8 to 12 s, with waits of 3 to 10 s. Its median write in them fell from seconds to 0.1 to 1.6 s, and its steps failed 87 requests, against 239. But about 700 failed in the two minutes before the split's cutover, when no step of its own ran. We did not trace those.
- Its copy took 135 s, against 45, throttled for two thirds of that. Its links have about 15,000 records each, and the preload begins at 100,000.
- Its contract took 60 s, though no request failed or waited a second.

## Run 6: the release's commit
The question: does the whole job still end on the commit that is released, with the same six faults, and do [the two fixes from the leave server's second trace](the-leave-servers-time.md#the-second-trace) hold at this size?

At `8489ecc1`, with seed 1925514786, and the throttle left alone. Its 35 million requests had no violation. [The faults](lost-machines.md) have their own entry.

Offline, the split took the median shard 20.3 s, and the slowest 36.0 s.

#### split-pay-history

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 15 | 241 | 900 | 0 |
| start: expanded | 7.6 | 7.6 | 7.6 |  |  |  |  |  |
| start: copied | 71.8 | 113.9 | 208.6 |  |  |  |  |  |
| start: verified | 79.3 | 117.3 | 217.0 | 217.3 | 18 | 241 | 7,701 | 0 |
| cutover | 2.7 | 2.7 | 2.7 | 3.0 | 17 | 148 | 323 | 0 |
| rollback | 1.9 | 1.9 | 1.9 | 2.7 | 19 | 253 | 900 | 0 |
| second cutover | 2.4 | 2.4 | 2.4 | 2.4 | 19 | 189 | 580 | 0 |
| verify |  |  |  | 65.9 | 18 | 293 | 1,466 | 0 |
| approve |  |  |  | 1.4 | 15 | 374 | 777 | 0 |
| contract |  |  |  | 3.4 | 17 | 374 | 1,042 | 0 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 58% | 40% | 9% | 1% | 4% | 37% | 31% | 2.6 |
| 1 × leave | 51% | 25% | 18% | 0% | 4% | 45% | 27% | 7.8 |
| 20 × routers | 52% | 0% | 40% | 0% | 10% | 39% | 25% | 9.7 |
| 5 × controller | 23% | 0% | 15% | 0% | 5% | 71% | 7% | 1.4 |
| 8 × load | 35% | 0% | 22% | 0% | 7% | 58% | 10% | 9.3 |

- The shards' time, by their status: 38% backfill, 33% verified, 25% backfill: writes are queueing; pN N ms, 3% verify, 1% verify: writes are queueing; pN N ms.
- A shard server's sessions, on average: 22.35 idle, 1.79 running, 0.25 IO:WALSync, 0.13 LWLock:WALWrite, 0.09 in transaction.
- A leave server's sessions, on average: 72.92 idle, 2.89 in transaction, 2.39 running, 1.52 Lock:advisory, 1.35 LWLock:LockManager.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 48 | 217.0 | 394 | 4,727 | 50% | 33% | 48% backfill: writes are queueing; pN N ms, 46% backfill, 3% verify, 2% verify: writes are queueing; pN N ms, 1% expand |
| 55 | 158.4 | 1513 | 241 | 78% | 1% | 61% backfill: writes are queueing; pN N ms, 33% backfill, 3% verify, 2% verify: writes are queueing; pN N ms, 1% expand |
| 58 | 157.2 | 340 | 266 | 52% | 30% | 48% backfill: writes are queueing; pN N ms, 47% backfill, 3% verify, 1% expand, 1% verified |
| 45 | 146.1 | 326 | 339 | 53% | 28% | 63% backfill, 29% backfill: writes are queueing; pN N ms, 6% verify, 1% expand, 1% verified |
| 40 | 136.0 | 334 | 253 | 72% | 6% | 54% backfill, 35% backfill: writes are queueing; pN N ms, 5% verify, 4% verify: writes are queueing; pN N ms, 1% expand |
| 9, the median | 79.3 | 317 | 198 | 65% | 1% | 64% backfill, 27% backfill: writes are queueing; pN N ms, 5% verify, 2% expand, 2% verified |

#### extract-leave

| Seconds from the command | Half of the shards | 90% | The last | It returned | Write p50, ms | p99 | Longest | Failed |
|---|---|---|---|---|---|---|---|---|
| Before `start` |  |  |  |  | 20 | 339 | 1,094 | 0 |
| start: expanded | 13.4 | 14.8 | 16.0 |  |  |  |  |  |
| start: copied | 83.3 | 83.3 | 85.8 |  |  |  |  |  |
| start: verified | 86.9 | 87.5 | 92.2 | 92.4 | 48 | 2,063 | 5,746 | 10 |
| cutover | 9.0 | 9.0 | 9.6 | 9.8 | 71 | 9,828 | 11,946 | 58 |
| rollback | 7.1 | 7.1 | 7.1 | 7.5 | 3,360 | 6,985 | 10,319 | 14 |
| second cutover | 6.1 | 6.1 | 6.1 | 6.3 | 59 | 4,084 | 5,746 | 36 |
| verify |  |  |  | 39.8 | 87 | 3,200 | 3,704 | 89 |
| approve |  |  |  | 2.4 | 65 | Failed | 3,528 | 22 |
| contract |  |  |  | 40.5 | 28 | 777 | 3,528 | 12 |

| Until 90% were verified | Computing | in PostgreSQL | in Java | On disk | Taken by the host | Idle | A task queued | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| 64 × shard | 63% | 45% | 10% | 1% | 5% | 31% | 35% | 2.8 |
| 1 × leave | 48% | 21% | 21% | 0% | 5% | 46% | 23% | 8.1 |
| 20 × routers | 52% | 0% | 40% | 0% | 10% | 38% | 25% | 9.6 |
| 5 × controller | 24% | 0% | 15% | 0% | 5% | 71% | 7% | 1.4 |
| 8 × load | 35% | 0% | 22% | 0% | 7% | 58% | 10% | 9.3 |

- The shards' time, by their status: 55% backfill: writes are queueing; pN N ms, 32% backfill, 5% expand, 3% verify, 2% verified.
- A shard server's sessions, on average: 21.08 idle, 2.06 running, 0.26 IO:WALSync, 0.15 LWLock:WALWrite, 0.10 in transaction.
- A leave server's sessions, on average: 37.66 idle, 1.57 running, 0.21 LWLock:WALWrite, 0.18 IO:WALSync, 0.04 Client:ClientRead.

| Shard | Verified, s | Writes a second | Write p99, ms | Computing | Taken by the host | Its time |
|---|---|---|---|---|---|---|
| 58 | 92.2 | 4 | 1,782 | 48% | 32% | 74% backfill: writes are queueing; pN N ms, 9% verify: writes are queueing; pN N ms, 8% backfill, 7% expand, 1% verify: too many writes have lately taken over N ms |
| 45 | 91.6 | 4 | 2,388 | 50% | 30% | 54% backfill: writes are queueing; pN N ms, 31% backfill, 6% expand, 6% verify: writes are queueing; pN N ms, 1% verify |
| 61 | 87.5 | 4 | 1,964 | 63% | 1% | 59% backfill: writes are queueing; pN N ms, 28% backfill, 6% expand, 3% verify: writes are queueing; pN N ms, 2% verify |
| 60 | 87.5 | 4 | 1,871 | 68% | 1% | 66% backfill: writes are queueing; pN N ms, 21% backfill, 6% expand, 3% verify, 2% verify: writes are queueing; pN N ms |
| 57 | 87.5 | 4 | 2,274 | 60% | 1% | 49% backfill: writes are queueing; pN N ms, 39% backfill, 6% expand, 5% verify: writes are queueing; pN N ms, 1% verified |
| 22, the median | 86.9 | 4 | 2,166 | 67% | 4% | 49% backfill: writes are queueing; pN N ms, 41% backfill, 4% expand, 4% verify, 1% verify: writes are queueing; pN N ms |

### What it showed
- **No request for an employee failed outside the faults,** and the write p99 in `start` was what it had been before. The split's last shard lost a third of its time to its host, and the one before had the hottest record.
- **732 leave requests failed, 708 of them after the 3 s that an application waits for its pool.** 164 were in or between `start` and the handoffs. For the next three minutes none failed.
  The other 568 came over four and a half minutes, beginning just before the routers' machine was lost. Half of those were on one link, whose one connection in each application did not keep up.
  The leave server was half idle, but the hosts were taking up to 3 cores of an application's machine, and 4.6 of one router's. The median write stayed under 120 ms.
- **The first cutover's wait was 12 s,** with the service's pools unopened, and the rollback began in its backlog.
- **The extraction's contract took 40 s, with no long holder.** The old shards dropped their tables one after another, eight at a time, from 7 s to 38. On the shards where autovacuum held `employees`, it gave way after a second, as the fix intends.
  That wait comes after the old tables are locked. Writes of employees queue behind that lock, and waited up to 1.5 s during the drops. Taking the weak lock before it would spare them that second.

## The first three runs side by side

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

## What stood in the way after run 3
1. **The split's bulk waits for the throttle.** Its median shard is at 3.8 times the limit, or 2.3 times what the load leaves room for. Shards are 37% idle, with 1.6 sessions running on four cores, although the copy has its floor.
   Their write p99 is 87 to 230 ms before any copy, so little of it is the copy's to give back. The next thing to try is a floor by idle processors.
2. **Its tail is slower machines,** and a shard's copy cannot move to another, since it runs inside that server. Those two were 39% busy and had no processor left. Only less work for each row would shorten it.
3. **A hot record under an open snapshot** still fails writes, since each call walks the dead rows of all earlier ones. Fewer calls, by a tick that grows past 8 ms, would make fewer of them.
4. **The extraction's commits wait for their landings,** on a server whose processors are not full. So it is coordination: one agent lands for 64 old shards, 2 ms away. [A later trace](the-leave-servers-time.md) found the lock table and the chores instead.
5. **Its handoffs take a thousand times the limit,** and twice to four times what they take on one machine. They begin with cold sessions on the other side, and end in that queue.
