# What the fixes of 0.6 cost

**Problem.** The fixes were made for right answers, and may have slowed the live path. This entry records what they cost. Nothing was tuned.

**Method.** We compared 6dc507c2, from before the fixes, with b7c3366f. Later commits were not measured. Both ran on a quiet machine of 32 cores
(virtual, AMD EPYC, PostgreSQL 15.18), in turn and the older first, three times each, with no warm-up round. Each ran its own checkout's benchmarks, whose scenarios
are the same in both. One run is these three commands, and took about four minutes:

```sh
bin/bench cost --only adopted,split,move --calls 500 --seed 1
bin/bench port --runs 1 --handoffs 4
bin/bench split --only switchback --runs 1 --records 200000 --rate 2000 --warm-up 14 --seed 1
```

The sizes are below the defaults, so these figures do not replace those of docs/benchmarks.md. The parts `index`, `bulk`, `bulk-split`, `nodes` and `idle` of `cost`
were left out, as were `split`'s peer and limit.

## Figures

No run failed. `cost` and `port` print no count of failed requests: a wrong answer ends `cost`, and `port` allows no failed transaction.
Each cell is the median of three runs, with their range. Lower is better. The last column holds the new median against the old range, and "every run" means that the two ranges do not overlap.

| Figure | 6dc507c2 | b7c3366f | Change | Against the old range |
|---|---|---|---|---|
| `cost`: `routed_write_ratio` | 2.969 (2.657 to 2.97) | 2.89 (2.813 to 3.05) | -3% | inside |
| `sql_write_ratio` | 2.054 (2.016 to 2.183) | 2.111 (2.086 to 2.146) | +3% | inside |
| `routed_read_ratio` | 2.283 (2.198 to 2.292) | 2.323 (2.249 to 2.435) | +2% | above |
| `mirrored_write_ratio` | 5.09 (5.087 to 5.231) | 4.947 (4.868 to 5.476) | -3% | below |
| `sql_mirrored_write_ratio` | 5.392 (5.287 to 5.419) | 5.588 (5.323 to 5.958) | +4% | above |
| `cut_over_write_ratio` | 4.832 (4.823 to 4.836) | 4.418 (4.328 to 4.933) | -9% | below |
| `cut_over_read_ratio` | 2.837 (2.77 to 3.573) | 3.352 (2.652 to 3.431) | +18% | inside |
| `moved_write_ratio` | 8.417 (8.151 to 9.044) | 8.827 (8.322 to 9.322) | +5% | inside |
| `cut_over_moved_write_ratio` | 10 (9.799 to 10.38) | 11.45 (11.32 to 11.56) | +15% | **above, every run** |
| `port`: `no_move_select_port_us` | 259 (245 to 285) | 334 (327 to 360) | +29% | **above, every run** |
| `no_move_update_port_us` | 386 (344 to 415) | 547 (478 to 551) | +42% | **above, every run** |
| `no_move_tpcb_port_us` | 1,631 (1,594 to 1,717) | 1,906 (1,652 to 2,138) | +17% | above |
| `no_move_tpcb_direct_us` (not through the port) | 1,231 (1,093 to 1,234) | 1,318 (1,240 to 1,359) | +7% | **above, every run** |
| `no_move_tpcb_pgbouncer_us` (not through the port) | 1,514 (1,446 to 1,644) | 1,686 (1,495 to 1,817) | +11% | above |
| `no_move_flushed_tpcb_direct_us` (not through the port) | 1,398 (1,278 to 1,539) | 1,423 (1,322 to 1,544) | +2% | inside |
| `latency_over_pgbouncer` | 1.102 (0.9921 to 1.134) | 1.105 (1.049 to 1.268) | +0% | inside |
| `latency_over_direct` | 1.395 (1.322 to 1.458) | 1.403 (1.332 to 1.622) | +1% | inside |
| `before_cutover_select_port_us` | 375 (339 to 442) | 575 (546 to 658) | +53% | **above, every run** |
| `before_cutover_update_port_us` | 5,389 (4,961 to 5,390) | 7,181 (7,078 to 8,107) | +33% | **above, every run** |
| `before_cutover_tpcb_port_us` | 7,714 (5,542 to 7,757) | 9,864 (9,545 to 9,944) | +28% | **above, every run** |
| `after_cutover_select_port_us` | 863 (856 to 1,207) | 1,208 (988 to 1,942) | +40% | above |
| `after_cutover_update_port_us` | 4,627 (4,367 to 5,861) | 7,626 (5,144 to 9,815) | +65% | above |
| `after_cutover_tpcb_port_us` | 8,464 (7,361 to 9,855) | 10,790 (9,671 to 15,390) | +27% | above |
| `max_stall_ms` | 136 (121 to 332) | 125 (101 to 153) | -8% | inside |
| `violations` | 0 in every run | 0 in every run |  | inside |
| `split`: `seconds_to_verified` | 8.591 (5.731 to 9.018) | 6.237 (5.393 to 8.496) | -27% | inside |
| `seconds_to_copied` | 8.113 (5.714 to 8.475) | 5.491 (5.377 to 8.052) | -32% | below |
| `before_write_p99_ms` | 7.547 (7.515 to 8.311) | 8.655 (6.875 to 9.407) | +15% | above |
| `write_p99_ms` | 23.09 (19.77 to 29.65) | 24.8 (22.57 to 27.92) | +7% | inside |
| `read_p99_ms` | 10.86 (10.37 to 11.41) | 11.25 (10.73 to 11.26) | +4% | inside |
| `max_stall_ms` | 25.55 (25.17 to 27.07) | 36.06 (26.94 to 40.03) | +41% | above |
| `failed_requests` | 0 in every run | 0 in every run |  | inside |
| `violations` | 0 in every run | 0 in every run |  | inside |
| All three: wall time, s | 233.4 (229.4 to 233.4) | 237.6 (231.9 to 242.4) | +2% | above |
| CPU time, s | 1,121 (1,111 to 1,136) | 1,167 (1,064 to 1,232) | +4% | above |
| Time that the cores waited for their host, s | 14.41 (14.01 to 27.8) | 37.26 (4.12 to 55.65) | +159% | above |

## What they show

Six of Switchback's figures were worse in every new run than in any old one:

- **The SQL port with no move.** A select takes 29% longer, or 75 µs, and an update 42%, or 161 µs.
- **The SQL port in a move, before cutover.** A select takes 53% longer, an update 33% and TPC-B 28%.
- **A write after a move's cutover** costs the servers 11.45 times a plain `UPDATE`, where it cost 10.

Its other differences are less sure, since their ranges overlap. Among them are the port's figures after cutover, and `split`'s longest stall, which went from 26 to 36 ms.
`split` is not shown to be slower or faster to verified: both commits had runs near 5.5 s and near 8.5 s. Its write p99 was over the target of 20 ms in two of the old runs and in all three new ones.

## How far to trust them

- The machine's host has other tenants. The cores waited longer for it in the second and third new runs (56 and 37 s) than in any old one (14 to 28 s), and TPC-B on a direct
  connection, which does not use the port, was slower in every new run too, by 7% at the median. TPC-B's ratios to it and to PgBouncer did not change. So the medians probably overstate the cost. But the first new run waited least of all (4 s), and the six figures were above the old range in it as well.
- Each latency of `port` comes from one second of one client, and three runs make a narrow range.
- We did not look for the commits that cause the differences.

An earlier trial of the commands, with tiny sizes, compared 6dc507c2 with b0fac4f3 in the same way, and no run of it failed. It ran `bin/bench port --runs 1 --handoffs 2`, which times
the same statements. Four of the port's five differences showed in every run there too: the update with no move (401 to 504 µs), and before cutover the select (385 to 552 µs), the update
(5,540 to 8,036 µs) and TPC-B (7,336 to 9,763 µs). So did TPC-B with no move (1,599 to 2,020 µs). The select with no move did not (339 to 317 µs), so that one is in doubt.
