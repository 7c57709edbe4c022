# What the round of fixes cost a lone request

The third release, 06b7e546, against 59c4051a. Each ran three times, in turn and the release first, on a 32-core AMD EPYC virtual machine that ran nothing else, with no
run to warm up:

```sh
bin/bench cost --only adopted,split,move --records 5000 --calls 600 --seed 4127
```

A ratio is our servers' CPU time over that of a plain statement on a twin server, with `fsync` off on both; [docs/benchmarks.md](../docs/benchmarks.md#cost) has the method. Every
reply was checked, and all six runs passed. Each cell has all three runs, in order. The change is that of the median ratio.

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

The twin's own time varied by over 40% between runs, so the microseconds say less than the ratios. Where the ranges overlap, three runs do not show a change.

This is the cost of all the fixes together. It is smaller than the default run, so it does not compare with the figures in docs/benchmarks.md. Keys are drawn evenly and requests
go one at a time. It does not measure a hot record, a rejected write, a batch, wrapped SQL, a bulk statement, an index, or a move that merges shards, and several fixes cost most there.
