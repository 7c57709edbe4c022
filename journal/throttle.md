# What the throttle steers by
This is the first throttle, which [the second](second-throttle.md) replaced.

## Problem
The copy should take all the room that a write p99 of 20 ms leaves. The agent sees about 200 writes of a shard in each 200 ms, and only
its own part of each.

All figures are from `bin/bench split --only switchback` with a warm-up of 10 to 20 s: 700,000 employees, 4 shards, 4,000 writes/s, 32
cores. The p99 is the client's, from `start` to verified. Other changes landed between rows, as noted, so only rows 4 to 7 compare cleanly.

| | Rule | Seconds to verified | p99, fleet (worst shard) |
|---|---|---|---|
| 1 | Agent's p99 under 11 ms; floor of 0.05 streams and 8 records | 28.5, 47.1, one run cut off at 150 | 20 (21), 84 (86) |
| 2 | Under halfway from the idle p99 to the target; floor of 0.2 and 32 | 21.3, 23.4, 29.7 | 25 to 27 (29 to 42) |
| | The same, once the agent's periodic query was no longer JIT-compiled | 9.9, 10.1, 12.7 | 18 to 92 (20 to 104) |
| 3 | 40% of that room, 5 ms chunks; also a shorter lock at expand and a cheaper comparison | 11.7 | 16.5 (22) |
| 4 | p99 under 17 ms, and the median at most 2 ms over idle | 7.6, 7.6 | 19 (21, 22) |
| 5 | 15 ms and 0.8 ms, growing by the nearer of the two | 10.6, 11.5, 11.6 | 13 to 18 (13 to 19) |
| 6 | 16 ms and 1 ms, growing by the median alone | 7.8, 8.3, 8.5 | 13 to 16 (14 to 17) |
| 7 | The same, with 9 ms chunks. **The first release.** | 6.7, 7.2 | 16 (17) |

## What the timelines showed
- **The p99 of an interval mostly ignored the copy's pace.** Each shard had a spike of about 10 ms several times a second, at two streams
  as at five. That fits the server making a new 16 MB WAL file, though I did not confirm it. Rules 1 to 3 slowed down for it and gained
  nothing. So the p99 is now only a limit, close to the target.
- **The agent cannot see a machine running out of processors.** With about 20 streams busy, clients saw a median of 7 ms and a p99 of 20,
  while the agent saw 2.7 and 8. The rest is spent in the router, the client and the wake-ups between them. The agent's median does move,
  from 1.4 to 2.7 ms, and it is steady, so it is the signal to grow by.
- **A share is not carried over.** The last ranges of a copy cannot keep every stream busy, so the share rose to 8, and the next round
  began with a burst.

## The probe
With no routed traffic, rule 7 slowed 300,000 records on 3 shards to 12.2 s, because the probe's median of 1 ms counted as a rise from
nothing. The tight limit stands in for hops that plain SQL does not have, so the probe's is four times as wide. Then 280,000 took
6.5 s (one run each, on a busy machine).

## Wrong guesses
- I blamed the floor for row 1's times, and tuned it. The larger cause was the JIT, which a test run found
  (see [bugs-found-by-scenarios.md](bugs-found-by-scenarios.md)). A profile first would have saved that round.
- I took the routers for the bottleneck. With 6 routers and 4 agents under rule 4, p99 was worse: 25 and 32 ms. More JVMs with the same
  warm-up are each less compiled, which is my guess at why.

## Where it fails
Rule 7 was fitted on runs of under 10 s, and holds there. It does not hold in longer ones: paced to a minute, one 10 s window had a p99 of
70 to 82 ms on both machines, and with 7 million employees the p99 of the whole copy was 164 ms. Reads stayed under 20 ms in those runs, so
commits were waiting for the disk. In the paced runs the copy was far below what the throttle allowed, so slowing it when the p99 rises
comes too late.

My guess was that the kernel wrote the new table's pages back in bursts once they were 30 s old. It was wrong: that machine keeps them for
10 minutes, and `Writeback` stayed at 0. A timeline of latency beside the disk's and the processors' counters, in steps of 200 ms, showed
three other causes.

1. **A burst when the cap was lifted.** Under a cap the share grows to 8 without being tried. Verification then began with 32 streams,
   every processor was busy for 0.4 s, and the median write took 14 ms. A change of cap now resets the share.
2. **New WAL files.** Each shard stalled for 45 to 55 ms about every 1.2 s, with no slow read, in just the steps in which 16 MB more were
   written. A young server has no files to recycle, and fills each new one with zeros while it holds the WAL lock.
3. **The load generator's own heap.** Reads and writes stalled together for 50 to 130 ms while system time tripled. The machine is virtual
   and gives free pages back to its host, so the first touch of a page is slow. That also explains why the WAL files cost 10 ms in some runs
   and 50 in others.

One run each of `split --ratio`; the last column is a further round of verification, straight after:

| WAL file | Generator's heap | Write p99 | Worst window | Read p99 | Read p99, verifying |
|---|---|---|---|---|---|
| 16 MB | grows | 13.5 | 34.1 | 6.1 | 53.2 |
| 2 MB | grows | 12.4 | 64.8 | 8.8 | 34.2 |
| 16 MB | touched first | 31.0 | 40.0 | 2.8 | 8.4 |
| 16 MB | touched first, and the nodes' heaps too | 31.2 | 38.0 | 3.0 | 11.7 |
| 4 MB | touched first, and the nodes' heaps too | 12.1 | 15.5 | 2.8 | 11.2 |

Each fix alone looked like a failure, and touching the heap first made writes worse, I suppose because it left the page cache only cold
pages. The local fleet now has 2 MB files, and the benchmark touches its heap first; the peer gets both. Neither is a change to the product.
On a user's server with 16 MB files, the copy's WAL will cause the same stalls until a checkpoint has left files to recycle, and the
throttle cannot prevent them.

Timed alternately on a second machine, `--ratio`'s worst window went from 114, 42 and 86 ms to 11, 17 and 30; the host kept the last run
waiting for 29 processor seconds. On the first machine one run of three still reached 21.6. Two of them had one stall of about 100 ms, which
is 1% of a window by itself, and a further run with every log on had none.

**The unpaced split may have got worse.** It took 10.1, 10.4 and 11.2 s, with a p99 of 19, 13 and 34 ms, where the day before it took 7.5 and
held. The two were not timed alternately, so the host may be the cause. So may the 2 MB files: I had measured 4 MB as good and took 2 untried,
and in one noisy pair of runs the copy took 8.2 s with 2 MB and 6.9 s with 16. Time 2, 4 and 16 MB alternately first.

## A budget of slow writes
Rule 7 missed the target in about two runs of three. The figures below are single runs of `split`, from `start` to verified, on a 32-core
machine about half as fast as the first, with noisy neighbours. There, rule 7 took 30.0 s at a p99 of 24.5 ms, and sat at 0.7 streams.

**Fixed shares first,** to see what any rule could get:

| Streams a shard | Seconds | p99 |
|---|---|---|
| 2 | 17.3 | 50 |
| 3 | 11.0 | 43 |
| 5 | 10.4 | 194 |
| 2, with 1 MB WAL files | 15.4 | 23 |
| 2, with 16 MB files | 15.7 | 33 |
| 3, with 16 MB files and old ones to recycle | 12.3 | 39 |

On the first machine 2 MB files gave 9.8 s at 16.0 ms and 16 MB files 14.1 s at 58.9, so the small files were not the cause of the
slower runs. Three things followed.

1. **The agent was blind.** In one run clients saw 696 ms while it saw 21, and reads were as slow as writes: the time went outside it. A
   router now sends, with each call, how much longer its last one took than the agent had it. The agent adds twice that, once for the client's hop.
2. **An interval's p99 is the wrong signal.** Of 100 writes it is the slowest one. The p90 is steady and moves with queueing, so the share follows that.
3. **A p99 is a budget.** It holds while under 1% of a window's writes are slow, however slow. The stalls for new WAL files come in
   proportion to what is copied, at any share, so the only defence is to spread them. Slow writes run up a debt that caps the share.

| Rule | Seconds | p99, fleet (worst shard) |
|---|---|---|
| p90 under 35%, 45% or 60% of the target; 0.4% of writes may be slow | 13.7, 19.4; 14.3, 52.7; 15.1, 18.3 | 23 (27), 33 (40); 20 (21), 20 (21); 22 (23), 24 (27) |
| 45% and 0.4%, with [no lock while tables are made](locks-for-steps.md#making-the-tables-with-no-lock) | 16.6, 17.0, 123.5 | 22 (24), 28 (32), 18 (20) |
| 45% and 0.2%, likewise. **Chosen.** | 17.6, 21.4, 24.8 | 19.3 (21.2), 19.2 (20.1), 18.7 (21.0) |

The runs of 52.7 and 123.5 s were each the first on a new virtual disk, whose first writes to a block are slow. The throttle held there, at that price.

My guess had been that the aim for the p90 was the knob to tune. It hardly mattered. A log of every interval showed the debt nearly
full before the first chunk ran: expand's own two stalls had spent it.

## On the faster machine
A move showed one more flaw: the cold sessions after expand were learned as the writes' own level, which then excused the whole copy. While the
throttle excuses slow writes it now takes a break of 0.35 s every 2 s, to see whether they are still slow.

| Rule | Warm-up | Seconds | p99, fleet (worst shard) |
|---|---|---|---|
| The chosen one | 14 s, and 20 s | 10.8, 12.7 | 14.4 (17.7), 12.6 (13.1) |
| With the p90 at 60%; and that with 0.4% allowed | 14 s | 12.6; 12.7 | 13.3 (15.2); 14.7 (15.9) |
| A full debt of 0.7% for 0.5%, which caps the share by its cube, not its square | 14 s | 7.5, 7.6, 7.7 | 18.0 (28.4), 19.1 (24.5), 17.3 (17.8) |
| The chosen one, in the whole benchmark, some minutes later | 20 s | 16.1, 16.9, 18.0 | 16.2 (26.0), 12.5 (13.8), 14.6 (17.0) |

The third row is twice as fast, but broke the target on a shard in two runs of three, so it was not taken then. The last row broke it too, in its
first window, and is slower than the first release's 10.4 s. Its plot shows why: the second after `start` has a p99 of 90 ms, and the
rest of the copy runs at under 10 while it pays that off. **The stall when mirroring begins decides both the p99 and the time.**

That stall had [two causes](first-second.md), neither of them the throttle's. With both gone, the third row's rule held the target in both
trial runs, and is the one in use. Its figures are in the manual's benchmarks.

## When shards share a machine
The first whole run of `peak` had 64 servers on 32 slow cores, with 3,125 writes a second at a p99 of 7 ms. During the copy the median write took
**20 s, and 106,000 requests failed**, while `status` said "writes are queueing, p99 4850 ms" and the copy went on at 50,000 to 130,000 records a second.

The rule took a share of 0.15 to be too small to do harm, and learned whatever it saw at that share as the writes' own level. But 64 such shares
are ten busy cores. By our reading each shard learned to excuse the others' work, and grew again from there. An interval in which no write ended counted as a good one, too.

A p90 over five targets, and over four times what it was with no work at all, is now never learned, and holds the share at 0.15. An empty interval keeps
the last verdict. The cost: an agent that takes a shard over in the middle of a copy has seen no idle writes, so if they take over 100 ms by nature it stays
at that share until the target is raised. A share for the whole machine would be the better rule, but an agent does not know which servers share one.
[The runs afterwards](at-full-size.md#64-shards-on-one-machine).

## What is left
The constants come from one workload.
