# The figures of 0.6

This was the page of benchmarks in release 0.6. [Today's](../docs/benchmarks.md) replaces it.

The figures are of `3750f1d4` with the five commits on failover that end at `139362c3`, on virtual machines with 32 AMD EPYC cores and PostgreSQL 15. No checked run broke a promise, but **most targets for speed are missed**; misses are in bold.
[The method](../docs/internals/benchmarks.md) has the load, the check and the peers. Migrations ran with `--runs 1 --warm-up 14` and fresh seeds.

A run *held* if write p99 was at most 20 ms in every 10 s window and for every shard. A figure is the median, with the worst run's in brackets.
The cores together waited under 12 s for the host in each run but `peak`'s.

![Each run's time and write p99. The target is dashed.](figures-of-0.6.svg)

## A split

`bin/bench split`: 700,000 employees become 8.4 million rows on 4 shards, beside 4,000 writes and 4,000 reads a second. The first three rows took turns.
Runs marked † used `3750f1d4`, which lacks only the later changes to failover and routing.

| | Seconds to verified, each run | Write p99, ms | Worst shard's | Held |
|---|---|---|---|---|
| Switchback | 16.2†, 14.7†, 12.4†, 12.4, 11.6, 13.7 | 17.8 (24.4) | 19.3 (34.8) | **4 of 6**, against 5 |
| Release 0.4, `5869502b`, with the same collector | 15.9† | 22.3 | 26.1 | 0 of 1 |
| An imitation of pgroll's method, unthrottled | 16.2†, 16.9 | 35.0 (37.9) | 43.0 (43.3) | 0 of 2 |
| Switchback, `--young` | 16.3 | 18.3 | 19.1 | 1 of 1 |
| Switchback, `--load sql` | 26.6 | 17.4 | 23.3 | **0 of 1** |

The median, 13.0 s, is **1.27 times** as fast as the peer, against a target of 1.3. The first chunk came after **2.5 s** (2.6), against 1.
The first and fourth runs missed. Each had about 385 slow writes before the first chunk, where the others had 170 to 220, and their longest waits were **119 and 130 ms**, against 100.

The third run went on through contract. Its longest wait was 28 ms across a cutover or rollback, and 87 at contract. **604** writes took over 20 ms, against 200 from the steps: 178 before the first chunk, 165 in the copy, 17 in the handovers and 244 at contract.

On 64 shards, one run of `bin/bench peak --rate 6250 --insist --records 450000` was verified in 34.6 s, and no request failed. Write p99 was **1,594 ms**, and 697 before `start`. The longest wait was **3.3 s**. Its host was busy: the cores waited 128 s.

## A move

`bin/bench move --until verified`: 2 million rows beside 2,000 writes and 2,000 reads a second, on 8 cores. One run took **16.7 s** at a write p99 of **261 ms**, and its longest wait was **433 ms**.
Half of its slow writes came before the first chunk, which took 3.9 s. The target is half the speed of logical replication with a compare, which was not run beside it and has taken 3.5 to 4.4 s.

## An index rebuild

`bin/bench reindex --records 1000000 --rate 1250 --until verified`. Each row is one run. Before the rebuild, write p99 was 9.8 and 10.6 ms, against a target of 12.

| | Seconds | Share of the peer's speed | Target | Write p99; with the rebuild paused, ms | Search p99 before; during, ms |
|---|---|---|---|---|---|
| Switchback | 30.9 | **0.327** | A third, at a p99 a quarter over the paused one's | **56.2**; 36.8 | 309; 840 |
| With `--acknowledge queued` | 22.4 | 0.45 | A quarter, held | 15.4, held; 10.4 | 494; 1,626 |
| Unthrottled `_reindex`, which verifies nothing | 10.1 | | | 50.1 | |

## The live path

`bin/bench tpcb` runs scale 50 with 32 clients through the port. Of 15,470 transactions a second directly, it kept 53% when adopted and **4.3%** before cutover, against 30%. A time limit ended the run before its last stage and its check.

These rows were **last measured on `4f1a7bd5`**, in one run each:

| `bin/bench` | Measures | Figure | Target |
|---|---|---|---|
| `cost` | A routed write's CPU time over a plain statement's: adopted; in a split | **3.0; 5.7** | 2.5; 5 |
| | In a move: before cutover; after | **8.2; 10.3** | 7; 8 |
| `retype` | `pgbench -N`, as a share of an untouched table's rate: adopted; in the window | 89% (89); 72% (72) | 85%; 60% |
| `port` | TPC-B's latency over PgBouncer's, outside a move | 0.95 | 1.25 |
| | Its latency, ms: direct; before cutover; after | 1.5; 8.4; 9.2 | |
| | Longest wait in each of ten handoffs, ms | 84 (**443**) | 100 |

Also not run on this commit: `--schema wide`, the tuned peer, `copy`, a whole move, a move of 20 million rows, the move's peers, and the offline limits.

## At full size

**At Quillmark's size the targets are missed.** These are single runs on 101 shared virtual machines: 64 shards of 4 cores, 300 routers, five controllers, 45 million employees, and 25,000 writes and as many reads a second.
The network was tunnelled, and the processors' speed varies twofold. The split's figures are of `3750f1d4` with five commits on failover, and the extraction's of `499dceb8`.
[The journal](the-month-end-at-full-size.md) has every run, and [`drive`](../docs/internals/benchmarks.md#on-your-own-machines) makes the load.

| | Measured | Target |
|---|---|---|
| The split verified | 188 s, with the throttle turned off at 150 s. 96% was copied in 75 s. | 120 s |
| The shard whose hottest record gets 1,200 writes a second | **94,028 writes failed** meanwhile | None |
| The other shards' write p99 | 59 ms. The median shard's was 36, as before the start. | 20 ms |
| Their longest wait through cutover and rollback | 150 ms | 100 ms |
| Failed requests when the leader, an agent, or a machine of 15 routers loses power | 0; 54; 2,540 | Those in flight |
| A shard's synchronous standby serves | About 9 s after its promotion | 5 s |
| A million leave requests, from 64 shards to one server | Verified in 122 s. A handoff took 30 to 58 s, with a median write of 12 to 17 s, and **contract was refused.** | 100 ms waits |
| An index | Not run at this size: the machines allow too few open files for a cluster. | 50 million documents |

The split's 18.2 million requests and the extraction's 405,378 passed the check.
