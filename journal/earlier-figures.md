# Figures of earlier commits

[The manual](../docs/benchmarks.md) has today's figures, all of one commit. These are what the later speed work started from, and the only runs so far of some scenarios:
those on separate machines, `wide`, `failover`, `control`, `waits`, `window` and `overload`. [The method](../docs/internals/benchmarks.md) is in the manual.

Both machines are virtual, with 32 AMD EPYC cores and PostgreSQL 15. A ran nothing else. B is about half as fast,
and its host often has busy neighbours. Each cell is the median of three runs, with the worst in brackets, unless it says
otherwise. No run broke a promise. **"This release" below is `2041d378`**, after the fixes for losses and before the speed work, on machines like A. The other commits are older.
A host is called busy where the machine's cores together waited for it for over 50 s in a run. In this release's other runs they waited about 10 s at most.

## Figures of the live path

[`cost`](../docs/internals/benchmarks.md#cost) at `2041d378`, with `--only adopted,split,move --records 5000 --calls 600`, on 32 cores. It is smaller than the default run, so it does not compare with the next table.
**Every routed write misses its target**, and one after a move's cutover costs more than the fourth release's 12.0.

| Ratio to a plain statement | Routed write | Its target | SQL write | Routed read |
|---|---|---|---|---|
| Adopted | 3.1 (3.1) | 2.5 | 2.3 (2.3) | 2.2 (2.3) |
| In a split | 5.9 (6.2) | 5 | 6.5 (6.5) | |
| The same after cutover | 6.0 (6.1) | | | 3.1 (3.2) |
| In a move | 8.6 (8.8) | 7 | | |
| The same after cutover | 13.8 (14.2) | 8 | | |

The full run was last made of the third release, at `6b35b6d8`, and of the second, in turn, three runs each. Each part had a virtual machine of 8 cores to itself.
A ratio is CPU time over that of a plain `UPDATE`. The last three rows are of `9f57cba4`.

| | Second release | Third | Target |
|---|---|---|---|
| `routed_write_ratio` | 4.0 (4.1) | **2.51 (2.55)** | 2.5, just missed |
| `mirrored_write_ratio` | 6.0 (6.1) | 3.9 (4.2) | 5 |
| `moved_write_ratio` | 12.3 (12.7) | 5.8 (5.9) | 6 |
| The same after cutover | 11.5 (13.0) | **7.4 (7.5)** | 6, missed |
| `indexed_write_ratio` | 8.8 (8.8) | 3.1 (3.2) | |
| `routed_read_ratio` | 3.0 (3.0) | 2.0 (2.0) | |
| `sql_write_ratio` | 2.1 (2.1) | 1.58 (1.64) | 1.7 |
| `sql_mirrored_write_ratio` | 3.9 (4.3) | 3.7 (3.8) | 4.5 |
| `node_us_per_request` | 525 (530) | **293 (294)** | 230, missed |
| `idle_cores` | 1.34 (1.37) | **0.30 (0.30)** | 0.25, missed |
| `bulk_ratio` | 2.65 (2.71) | 1.89 (**2.04**) | 2 |
| `bulk_mirrored_ratio` | 13.1 (15.4) | **11.4 (12.1)** | 5, [missed](plain-sql-triggers.md) |
| [`window`](../docs/internals/benchmarks.md#window): writes a second with both layouts | 2,378 (2,378); the best was 3,667 | 6,167 (6,167) | Twice the release |

`window` ran with `--runs 1 --trial 5 --warm-up 15 --records 50000 --rate 1000 --shards 2 --routers 2`. These machines give the release lower ratios than
[machine A does](baseline.md#in-cpu-time), so compare within a row.

## Figures of `split`

700,000 employees (8.4 million pay periods, 440 MB) on 4 shards, with 4,000 writes and 4,000 reads a second.

**The split is 1.2 times as fast as its unthrottled peer, against a target of 1.3, and held 20 ms in one run of six.** "Held" counts the runs in which write p99
held in every 10 s window and for every shard. The three sides took turns three times, with `--until verified --warm-up 14 --runs 1`, fresh seeds, and `--programs` for the fourth release.
This release's other three runs were whole jobs, on a second machine.

| | Seconds to verified, each run | Write p99, ms | Worst window | Worst shard | Held | Seconds to the first chunk |
|---|---|---|---|---|---|---|
| This release, `2041d378` | 15.3, 14.7, 13.3; 13.6, 17.0, 14.1 | 19.5 (22.2) | 20.1 (22.2) | 20.5 (25.1) | 1 of 6 | 2.4 (2.6) |
| The fourth, `5869502b` | 27.7†, 59.1†, 17.5 | 25.7 (27.7) | 47.3 (79.6) | 27.8 (32.3) | 0 of 3 | 3.1 (3.5) |
| The peer, an imitation, unthrottled | 18.4†, 17.2†, 16.9 | 47.8 (56.6) | | 109 (151) | 0 of 3 | |

† The host was busy, as measured over the fourth release's run and the peer's together. So only the fourth release's last run compares fairly: 17.5 s at a write p99 of 20.5 ms.
In its first run 14 requests failed, outside the time from `start` to verified. None failed with this release.

The example plan's `record` query is cheaper than the one that the fourth release shipped, and both releases ran with the cheaper one.
The peer does not use that query: its compare builds the text with `string_agg`, as it did before. `--tuned` and `--load sql` were not run.

| In the three whole jobs | | Target |
|---|---|---|
| Stall across a cutover or rollback | 25 ms (36) | |
| Write p99 during `verify`; during `contract` | 19.7 ms (20.2); 75 ms (87) | |
| Longest wait, each time at contract | 144 ms (198) | 100, missed |
| Writes over 20 ms, whatever their cause, with `verify` left out | 975 (1,057) | 200, missed |
| Of those: before the first chunk; in the copy; at contract | 220 (342); 237 (304); 406 (461) | |
| Largest resident router, agent and controller, within heaps of 128, 512 and 512 MB | 159, 498 and 285 MB | |

One run with `--young` was verified in 19.4 s at a write p99 of 19.9 ms. It did not hold: the worst window had 21.1 and the worst shard 20.9.

The limit and the other modes were last run with the second release, on A at `ec89532`, in an hour when its host was slow: the limit takes 2.8 s in a good one.

| | Seconds | Write p99, ms | Worst window | Worst shard | Held | Stall, ms | Failed requests |
|---|---|---|---|---|---|---|---|
| With `--ratio` | 63.3 (63.7) | 9.7 (10.6) | 11.2 (14.1) | 10.1 (11.1) | 3 of 3 | 21 (21) | 0 |
| With `--throttle off`, one run | 9.0 | 4,016 | 4,016 | 4,362 | 0 of 1 | 660 | 2 |
| The limit | 4.0 (4.2) | no load | | | | | |

`--plot` drew this from a run of that release with the default throttle:

![Write p99 and the copy's rate through a run](earlier-figures-split.svg)

7 million employees have been split on one machine only with [the first release's throttle](throttle.md), once: 141 s, at a write p99 of 164 ms.
8,856 requests failed, all while the lab read both whole layouts.

## Figures of `move`

2 million rows (407 MB with their indexes), with 2,000 writes and 2,000 reads a second, on 8 cores. Each row is **one run** of `--until verified --warm-up 14` at `2041d378`.
The host was busy during the peer's runs. **A move takes 6.6 times as long as the faster peer, and neither holds 20 ms.**

| | Seconds | Write p99, ms | Longest wait, ms |
|---|---|---|---|
| Switchback, to verified | 28.4 | 221; worst window 296 | 376 |
| Logical replication from a parallel `COPY` of the slot's snapshot, then a compare | 4.3 | 165 | 231 |
| Logical replication with 8 subscriptions, then a compare | 10.4 | 122 | 203 |

Write p99 was 9.5 ms before `start`. Of the 2,958 writes over 20 ms, 2,429 were due in the 5.4 s before the first chunk. No request failed.
The journal has [where a move's time goes](move-speed.md).

The limit and the later steps were last run at `7e21616`, on virtual machines of 8 cores. An offline `COPY` took 2.7 s (3.5).

| | |
|---|---|
| Stall across a cutover or rollback | 86 ms (98), and no request failed |
| Writes resume after `rollback --detach` | 0.30 s (0.36) |
| Longest wait in the whole job, the outage aside | 353 ms (487), at contract |

## Figures of `port`

**One run** of `bin/bench port --runs 1` at `2041d378`, in which the cores waited 10 s for the host. Latencies are of one client, in milliseconds.

| | Select | Update | TPC-B |
|---|---|---|---|
| Direct, with no flush | 0.14 | 0.37 | 1.37 |
| PgBouncer, with no flush | 0.20 | 0.44 | 1.75 |
| The port with no move, and no flush | 0.26 | 0.45 | 1.69 |
| Direct, flushed | | | 1.41 |
| The port before cutover, flushed | 0.47 | 9.4 | 11.7 |
| The port after cutover, flushed | 2.09 | 9.3 | 15.0 |

Outside a move, TPC-B takes about as long as through PgBouncer (0.97 times). **In a move it took 1.6 times as long as at `d79cb605`**, whose medians on another machine were 7.1 and 9.4 ms.
The longest wait in ten handoffs was 147 ms, and nine of them missed the target of 100. No transaction failed.

## Figures of `reindex`

**A rebuild takes 8 times as long as `_reindex`, which verifies nothing, and does not hold 20 ms.** Each row is **one run** of
`--records 1000000 --rate 1250 --until verified --warm-up 14` at `2041d378`. The host was busy in both of our runs, and not in the peer's. Latencies are in ms, and no read or write failed.

| | Seconds to copied; to verified | Write p99 before the rebuild | During it | Worst window | Worst shard | Search p99 before; during |
|---|---|---|---|---|---|---|
| `--acknowledge indexed`, the default | 40.0; 66.8 | 11.3 | 59.8 | 110 | 63.0 | 314; 743 |
| `--acknowledge queued` | 40.2; 64.5 | 10.7 | 17.8 | 21.2 | 19.2 | 341; 694 |
| Unthrottled `_reindex` | 8.2 | | 11.6 | | 12.0 | |

The rest of this section is of earlier releases.

**A switch holds searches for about one refresh, which at 5,000 writes a second is just over the goal of 500 ms. Under heavy writes a whole search takes longer than 500 ms, with or without a
switch**, because it [waits for refreshes](search-holds.md), which `consistency=eventual` skips. Each row is one run with 50 searches a second,
and times are in ms. No search or write failed.

| | Pause at a switch | Longest search across one | Longest beside one | Search p99 before the rebuild | During it | Write p99, both layouts |
|---|---|---|---|---|---|---|
| A in the slow hour, 1 million documents, 5,000 writes a second, `ec89532` | 521 | 1,667 | 1,432 | 1,166 | 3,275 | 102 |
| 12 cores of a busy A, 5 million, 1,500 a second, `e982b04` with a shorter rest between refreshes | 317 | 836 | 798 | 1,724 | 1,859 | 95 |

**Both runs missed every goal for speed.** The first was verified after 67 s at a write p99 of 290 ms, from 61 before the start. Unthrottled `_reindex` took 17 s at 223 ms, and the
plain bulk load 8.3 s. The comparison alone read 183,000 documents a second. The second was verified after 284 s at a write p99 of 320 ms. Unthrottled `_reindex` took 163 s at 217 ms, and the plain
bulk load 27 s. The comparison alone read 139,000 documents a second. The whole run took 13 minutes.

At `6dc0819` on B, with 100,000 documents and `--throttle off`, the longest whole search at a switch was 273 ms (287) at 100 writes a second, and in one run each
534 at 250, 751 at 500 and 1,185 at 1,000.

## Figures on separate machines

Each shard had 703,000 employees, 390 writes and 390 reads a second, and a virtual machine of 3 cores that it shared with its agent. Twenty routers
shared 8 cores, without the optimising compiler. Nodes used TLS, and PostgreSQL did not. The network was tunnelled through the machines' own cores,
whose speed varies up to twofold. Each column is **one run**, of `30d27ea` with `b4f2725` to `e020d06` applied. A latency is the worst load generator's.

**Quillmark's size was verified in 190 s, against a goal of 600, but write p99 did not hold at 20 ms, with or without a copy.**

| Shards, routers | 8, 38 | 16, 76 | 64, 300 |
|---|---|---|---|
| Employees; writes a second | 5.6 million; 3,125 | 11.3 million; 6,250 | 45 million; 25,000 |
| Seconds to verified; to 90% copied, roughly | 256; 105 | 285; 120 | 190; 70 |
| Highest copy rate, records a second | 79,000 | 150,000 | 839,000 |
| Write p99 until verified; worst shard; worst window, ms | 20; 23; 173 | 23; 29; 145 | 38; 51; 250 |
| Write p99 afterwards, with both layouts kept, ms | 10 | 16 | 30 |
| Longest wait through cutover, rollback and cutover, ms | 51 | 87 | 244 |
| Failed requests in all those steps | 0 | 0 | 0 |

The largest run had one write for every 10 employees copied. Still at 25,000 writes a second, two machines then lost power. One held a shard and was restarted: that shard
was out for about 36 s, 31 of them PostgreSQL's recovery, and 19,456 of its requests failed. The other held 20 routers: 6,709 requests failed, most because both routers
that they tried were there. The largest resident sizes were 189 MB for a router, 702 MB for an agent and 339 MB for a controller.

All 23.9 million requests, and both layouts of every record as read by SQL at the end, passed [the check](../docs/internals/benchmarks.md#the-check), as did the smaller runs. There was no contract, and no reading
under load. An earlier run on 8 shards, with half the routers' cores and HTTP/1.1, took 80 s at a write p99 of 14.5 s, with 270 failed requests and no violation.

### A rebuild

**10 million documents were rebuilt and verified in 1,134 s, at a write p99 of 56 ms.** This is one run, at `7e21616`, of a thirty-second of Quillmark's fleet: 2 shards of 3 cores
each, 4 routers on 8 cores, and 781 writes and as many reads a second. OpenSearch was one node of 8 cores, with 4 shards and no replica, because a cluster of them needs more open
files than these machines allow. There were no searches.

| | |
|---|---|
| The first index, unthrottled and with no load | 137 s |
| The rebuild's copy; its verification | About 7 minutes; about 12 |
| Write p99 before; until verified; in the worst window; afterwards | 25; 56; 218; 36 ms |
| Longest read or write through cutover, rollback and cutover | 65 ms |

None of the 1.9 million requests failed, and they and the tables passed [the check](../docs/internals/benchmarks.md#the-check). The indexes were compared only by the product's own verification.

**An extrapolation:** 500 million documents are 15.6 million for each such part, which would take about 30 minutes on 32 OpenSearch nodes, against a goal of 60. That assumes
that a cluster scales with its nodes, which was not measured, and the p99 would still be missed.

## Figures of `peak`, `wide`, `failover` and `control`

**One machine does not carry 64 shards at these goals, and a copy there overloads it.** On B at `7e21616`, with 4.5 million employees, in **one run each**.
Times are in ms unless they say otherwise.

| | `peak` | `failover` | `wide` |
|---|---|---|---|
| Writes a second: wanted; carried with no migration; [used](../docs/internals/benchmarks.md#peak-wide-and-failover) | 25,000; 6,250; 3,125 | 25,000; 6,250; 3,125 | 10,000; 1,250; 625 |
| Seconds to verified | 94 | 67 | 94 |
| Write p99 before the start | 8.4 | 7.6 | 16 |
| Write median and p99 until verified | 265 and 2,935 | 80 and 1,079 | 4,473 and infinite |
| Requests that failed in that time | 172 | 0 | 54,513 |
| Stall | 167 | 255 | 990 |
| Largest resident router, agent and controller, MB | 227, 718, 385 | 188, 616, 399 | 129, 511, 436 |

| `failover`, from a calm p99 of 9.8 | An agent | A router | The leader |
|---|---|---|---|
| Writes resumed after, against a goal of 1,000 | 400 | 107 | 102 |
| Failed requests | 91 | 36 | 0 |
| The others' write p99 | 220 | 89 | 11 |

| Until all had confirmed an epoch | Goal | Took | With the command and its gate |
|---|---|---|---|
| `wide`, five handovers | 250 | 642 (1,100) | 1,163 (1,687) |
| `control`, six handovers | 1,000 | 813 (1,060) | 1,098 (1,610) |

In `control` the leader used 0.91 cores, and a controller at most 756 MB. On the separate machines, `cutover --wait` returned in 1.9 s and `rollback --wait` in 1.3 s with 300 routers,
the command's own start included. [The journal](at-full-size.md) has where the time goes.

## Figures of `waits`

On virtual machines of 8 cores, at `7e21616`. **At ten times the records nothing took ten times as long, and no node's memory grew by more than 4%.**

| Seconds | 100,000 employees, 4 shards | 1 million, 4 shards | 100,000, 64 shards |
|---|---|---|---|
| `up`, with OpenSearch | 10.2 (16.2) | 10.3 (10.7) | 11.5 (18.4) |
| `--help` | 0.35 (0.44) | 0.36 (0.43) | 0.37 (0.51) |
| `status` | 0.50 (0.57) | 0.49 (0.62) | 0.71 (0.77) |
| `status NAME` | 0.76 (0.81) | 0.82 (0.89) | 0.99 (1.07) |
| `adopt` | 1.8 (1.9) | 2.2 (2.3) | 5.7 (7.2) |
| `plan` | 4.3 (4.5) | 7.0 (7.2) | 6.2 (6.4) |
| `start`, to verified | 4.8 (5.3) | 35 (43) | 9.7 (11.3) |
| `cutover` | 1.4 (1.6) | 1.4 (1.4) | 1.9 (2.0) |
| `rollback` | 1.1 (1.1) | 1.2 (1.3) | 1.2 (1.2) |
| `verify` | 1.8 (2.2) | 7.9 (8.6) | 3.3 (3.4) |
| `contract` | 0.8 (1.1) | 1.0 (1.0) | 2.2 (2.4) |
| A first search index | 9.4 (10.1) | 42 (48) | 50 (62) |
| Largest resident router, agent and controller, MB | 231, 675, 269 | 231, 692, 279 | 229, 742, 308 |

| ms, on 4 shards | 100,000, no migration | 100,000, cut over | 1 million, cut over |
|---|---|---|---|
| `GET` | 7.2 (7.2) | 5.6 (6.5) | 6.9 (7.1) |
| `PUT` | 8.3 (9.1) | 7.7 (8.0) | 7.9 (8.2) |
| A page of 1,000 | 38 (41) | 63 (65) | 75 (98) |
| A batch of 100 patches to one record | 21 (22) | 31 (38) | 39 (43) |
| `GET` of a record of 1 MB | 34 (38) | 139 (142) | 156 (172) |
| `PUT` of it | 131 (135) | 201 (213) | 202 (259) |
| An `UPDATE` by plain SQL | 0.39 (0.42) | 0.58 (0.60) | 0.78 (1.33) |
| An `UPDATE` of 1,000 rows | 14 (15) | 58 (59) | 72 (88) |

With no migration, a record of 200 columns took 7.2 ms (9.0) to read and 12 (13) to write, and a batch of 100 of them 23 (25). A search took 54 ms (55), at either size.
These JVMs have served only a few hundred requests: under load, a median write takes 2 to 3 ms.

## Figures of `overload`

These are of a shared machine, where capacity varies twofold.

| Field | | Two runs of `bf7bdb2` | One of the third release |
|---|---|---|---|
| `capacity_per_second` | Requests | 1,559; 1,338 | 5,451 |
| `served_per_second`, `worst_second` | Under overload | 152, 0; 363, 0 | 4,572, 835 |
| `refusal_p50_ms`, `refusal_p99_ms` | The time to a 503 | 2,515, 9,722; 2,343, 8,663 | 1,000, 4,845 |
| `served_p50_ms`, `served_p99_ms` | The time to a success | 6,498, 9,285; 5,762, 10,550 | 208, 4,484 |
| `unknown_per_second` | 504, or no reply | 92; 113 | 0 |
| `router_heap_mb`, `router_resident_mb` | The heap at the end, with its garbage; the process at its largest | 100, 218; 94, 218 | 92, 215 |
| `served_beside_3_slow_uploads`, and `30` | The share of writes of 4 MB that succeed | 0 | 1 |

A 503 is slow here because the router's core can refuse only about a third of what it is offered: see [overload](../docs/limits.md#overload).
