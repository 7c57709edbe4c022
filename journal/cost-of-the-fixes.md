# What the round of fixes cost

"Before" is the third release, 06b7e546, and "after" is 029f6991. For each benchmark both ran three times, in turn and the release first, with no
run to warm up, on an AMD EPYC virtual machine of 32 cores that ran nothing else. Its host had other tenants. Every run is here, and each cell has its three in order.

## A split under load

```sh
bin/bench split --only switchback --runs 1 --seed 4127
```

This is the default size: 700,000 employees on 4 shards of PostgreSQL 15, beside 4,000 writes and 4,000 reads a second. [docs/internals/benchmarks.md](../docs/internals/benchmarks.md#split) has the method.
The peer and the limit were not run. All six histories passed the check, with no violation and no failed request.

**The median time to verified went from 19 s to 76 s.** The ranges overlap, because the release's first run took 149 s, so three runs do not settle the size of the change.

| | Before | After |
|---|---|---|
| Seconds to verified | 149.0, 19.1, 18.2 | 76.4, 81.7, 20.0 |
| Seconds to copied | 146.6, 18.5, 17.6 | 74.1, 79.3, 19.8 |
| Write p99 until verified, ms; the target is 20 | 18.0, 15.8, 17.0 | 16.2, 15.5, 20.02 |
| The same in the worst 10 s window | 26.8, 18.0, 20.1 | 29.4, 22.9, 24.4 |
| The same on the worst shard | 18.9, 16.3, 17.5 | 17.3, 16.7, 21.6 |
| `p99_held`: both of those kept to 20 ms | no, yes, no | no, no, no |
| Write p99 before the start, ms | 9.3, 7.2, 7.2 | 9.3, 8.2, 7.7 |
| Write p99 in the cutover step, ms | 12.4, 10.2, 9.9 | 15.2, 15.0, 14.4 |
| Write p99 during `verify`, ms | 15.2, 23.0, 20.5 | 13.7, 16.6, 13.2 |
| Write p99 during `contract`, ms | 50, 35, 32 | 72, 107, 80 |
| Longest wait across a cutover or rollback, ms | 33, 24, 23 | 30, 34, 42 |
| Seconds that the machine's cores waited for the host's, in the whole run | 53.3, 1.5, 1.2 | 2.4, 34.3, 0.8 |

Two of the three slow runs met a busy host, but the one of 76 s did not. The slow runs lost their time in the copy. The likely cause, which was not tested, is the throttle:
mirrored writes now start nearer to 20 ms, which leaves the copy less room.

### Near the end of the round

The same command with `--seed 5209`, and 8ff4ad2c as "after". All six histories passed the check, with no failed request. **The median time to verified went from 16 s to 28 s.**

| | Before | After |
|---|---|---|
| Seconds to verified | 163.0, 16.2, 14.2 | 20.6, 44.1, 28.0 |
| Write p99 until verified, ms | 16.3, 18.0, 17.7 | 19.7, 16.6, 16.3 |
| The same in the worst 10 s window | 29.3, 20.3, 17.7 | 22.5, 23.5, 22.1 |
| The same on the worst shard | 17.0, 20.0, 18.7 | 21.4, 17.6, 18.2 |
| `p99_held` | no, no, yes | no, no, no |
| Write p99 before the start, ms | 10.0, 7.0, 7.0 | 8.1, 8.4, 7.9 |
| Longest wait across a cutover or rollback, ms | 31, 23, 27 | 32, 45, 34 |
| Seconds that the machine's cores waited for the host's | 49.4, 1.5, 1.2 | 1.9, 1.2, 1.1 |

### The shards' shared budget alone

The one fix that changed the throttle, [a budget that an agent's shards share](bugs/copy-on-many-shards-overloads.md), was the first suspect. It is not the cause.
The same command ran four times in turn on ca330954, and on that commit with `Pace.part` always 1. All eight histories passed the check.

| | Without the budget | With it |
|---|---|---|
| Seconds to verified | 116.1, 29.1, 32.8, 32.4 | 24.2, 24.3, 23.2, 72.4 |
| Write p99 until verified, ms | 20.5, 19.0, 19.7, 19.1 | 19.4, 17.7, 20.0, 16.9 |
| The same in the worst 10 s window | 47.6, 27.8, 32.0, 24.6 | 25.0, 20.3, 27.9, 26.2 |
| Write p99 before the start, ms | 10.5, 7.8, 7.9, 7.8 | 8.3, 7.6, 7.3, 9.5 |
| Seconds that the machine's cores waited for the host's | 438, 4, 14, 47 | 20, 71, 34, 71 |

Over all fourteen runs, the time has two modes. Each of the five runs of over 70 s had a write p99 of 8.2 ms or more before the migration began, and four had 9.3 or more.
Each of the nine runs of 18 to 33 s had 8.3 or less. So a machine that is a little slower leaves the copy far less room under 20 ms, in the release too.
In the fast mode the release took 18 and 19 s, and the fixed code 20 to 24 s.

## A lone request

```sh
bin/bench cost --only adopted,split,move --records 5000 --calls 600 --seed 4127
```

A ratio is our servers' CPU time over that of a plain statement on a twin server, with `fsync` off on both; [docs/internals/benchmarks.md](../docs/internals/benchmarks.md#cost) has the method. Every
reply was checked, and all six runs passed. The change is that of the median ratio.

| Request | Ratio before | Ratio after | Change | Ranges overlap | µs before | µs after |
|---|---|---|---|---|---|---|
| `routed_write` | 2.85, 2.63, 2.79 | 3.15, 2.84, 3.03 | +9% | yes | 515, 575, 511 | 550, 895, 747 |
| `sql_write` | 2.15, 2.11, 2.06 | 2.26, 1.95, 2.06 | -2% | yes | 377, 384, 461 | 351, 578, 548 |
| `routed_read` | 2.29, 2.26, 2.23 | 2.37, 2.22, 2.25 | 0% | yes | 294, 336, 317 | 290, 457, 428 |
| `mirrored_write` | 5.03, 4.50, 4.70 | 6.52, 6.41, 6.29 | +36% | no | 1069, 1594, 1045 | 1239, 1217, 1353 |
| `sql_mirrored_write` | 4.75, 3.93, 4.75 | 7.06, 5.76, 6.57 | +38% | no | 909, 1446, 1046 | 1206, 1469, 1198 |
| `cut_over_write` | 5.45, 4.67, 5.07 | 5.26, 5.74, 6.08 | +13% | yes | 1016, 1832, 997 | 1289, 1397, 1317 |
| `cut_over_read` | 3.21, 2.86, 3.16 | 3.56, 3.26, 2.97 | +3% | yes | 426, 756, 428 | 417, 547, 626 |
| `moved_write` | 7.67, 6.84, 6.90 | 8.94, 7.95, 7.91 | +15% | no | 1336, 1480, 1557 | 1576, 1772, 1716 |
| `cut_over_moved_write` | 8.77, 8.59, 9.01 | 11.06, 11.29, 10.94 | +26% | no | 1519, 1828, 1902 | 2203, 2103, 3175 |

The host was busy in the second and third runs of both: the cores waited 22 to 54 s for it, against under 3 s in the first. The twin's own time varied up to twofold, so the
microseconds say less than the ratios. Where the ranges overlap, three runs do not show a change.

This is the cost of all the fixes together. It is smaller than the default run, so it does not compare with [those of the full run](earlier-figures.md#figures-of-the-live-path). Keys are drawn evenly and requests
go one at a time. It does not measure a hot record, a rejected write, a batch, wrapped SQL, a bulk statement, an index, or a move that merges shards, and several fixes cost most there.

### At the end of the round

The same command with `--seed 5209`, and 8086860a as "after". All six runs passed.

| Request | Ratio before | Ratio after | Change |
|---|---|---|---|
| `routed_write` | 2.76, 2.65, 2.68 | 3.21, 3.06, 3.08 | +15% |
| `sql_write` | 2.02, 2.14, 2.09 | 2.23, 2.19, 2.28 | +7% |
| `routed_read` | 2.29, 2.20, 2.34 | 2.43, 2.43, 2.45 | +6% |
| `mirrored_write` | 5.37, 5.41, 5.15 | 6.41, 6.23, 6.96 | +20% |
| `sql_mirrored_write` | 5.24, 4.94, 4.91 | 6.58, 6.35, 7.11 | +33% |
| `cut_over_write` | 4.92, 5.01, 5.09 | 6.44, 4.95, 5.30 | +6% |
| `cut_over_read` | 3.14, 3.35, 2.71 | 3.25, 3.54, 3.29 | +5% |
| `moved_write` | 7.27, 7.41, 7.22 | 8.61, 8.76, 8.27 | +18% |
| `cut_over_moved_write` | 8.73, 9.38, 9.06 | 12.02, 11.77, 12.09 | +33% |

### The later fixes

The same command and method, from ca330954 to 4c5495ae. All six runs passed, on a quiet host. No request is dearer beyond the spread of its runs.

| Request | Ratio at ca330954 | Ratio at 4c5495ae |
|---|---|---|
| `routed_write` | 3.04, 3.17, 3.15 | 3.15, 3.10, 2.99 |
| `sql_write` | 2.23, 2.31, 2.23 | 2.21, 2.36, 2.10 |
| `routed_read` | 2.37, 2.34, 2.39 | 2.36, 2.19, 2.27 |
| `mirrored_write` | 6.45, 6.48, 6.62 | 6.76, 6.87, 6.23 |
| `sql_mirrored_write` | 6.97, 7.27, 7.06 | 6.99, 6.74, 6.62 |
| `cut_over_write` | 4.55, 6.18, 5.59 | 6.48, 6.42, 4.95 |
| `cut_over_read` | 3.40, 3.55, 3.44 | 3.27, 3.49, 3.56 |
| `moved_write` | 8.55, 8.60, 8.67 | 8.39, 8.55, 8.47 |
| `cut_over_moved_write` | 11.45, 11.48, 11.83 | 11.66, 11.15, 10.95 |

### Earlier in the round

The same command and method, with 59c4051a as "after". All six runs passed, and the twin's own time varied by over 40% between them.

| Request | Ratio before | Ratio after | Change | Ranges overlap | µs before | µs after |
|---|---|---|---|---|---|---|
| `routed_write` | 2.79, 2.86, 2.87 | 3.19, 3.05, 3.18 | +11% | no | 494, 576, 471 | 569, 607, 508 |
| `sql_write` | 2.04, 2.14, 2.03 | 2.17, 2.12, 2.26 | +6% | yes | 371, 387, 270 | 389, 428, 354 |
| `routed_read` | 2.22, 2.14, 2.19 | 2.40, 2.36, 2.35 | +7% | no | 270, 312, 230 | 304, 323, 268 |
| `mirrored_write` | 4.92, 4.71, 5.11 | 5.66, 6.21, 6.46 | +26% | no | 1067, 1003, 785 | 1247, 1176, 1046 |
| `sql_mirrored_write` | 5.23, 4.69, 4.76 | 5.63, 6.54, 6.21 | +30% | no | 834, 947, 917 | 1424, 1230, 881 |
| `cut_over_write` | 4.45, 5.15, 5.21 | 5.47, 5.21, 6.58 | +6% | yes | 1046, 1006, 867 | 1438, 1345, 1040 |
| `cut_over_read` | 3.40, 2.95, 2.92 | 3.01, 3.60, 3.44 | +17% | yes | 471, 407, 356 | 467, 466, 475 |
| `moved_write` | 7.26, 7.35, 7.38 | 8.06, 8.40, 8.16 | +11% | no | 1312, 1620, 1085 | 1819, 1518, 1584 |
| `cut_over_moved_write` | 8.82, 8.57, 8.38 | 10.33, 10.08, 10.77 | +21% | no | 1591, 1777, 1270 | 2049, 1458, 1990 |
