# The baseline
**`557d538`** is the first commit that did the main job from start to finish: `bin/switchback demo` took Quillmark's split through
contract under load, with the history checked.

| At `557d538`, on 32 cores | |
|---|---|
| The demo, once, on a busy machine | 99 s, 174,231 writes, no failed request, no violation |
| `bin/bench split --only switchback --runs 1 --warm-up 10`, three times on a machine that ran nothing else | None had finished when it was stopped after 170 s |

So this commit has no time to verified at full size. Three faults slowed it, each with its own entry: expand deadlocked with writers
([locks-for-steps.md](locks-for-steps.md)), PostgreSQL JIT-compiled the agents' periodic query
([bugs-found-by-scenarios.md](bugs-found-by-scenarios.md)), and the throttle sat at its floor ([throttle.md](throttle.md)).

**`0fb01d3`**, with the first of those fixed, is the earliest commit with a time for that command: 28.5 s and 47.1 s, with a write p99 of
20 and 84 ms, and a third run stopped after 150 s. To compare against either commit, allow a run ten minutes, or use fewer `--records`.

## Timed alternately
`bin/bench split --only switchback --runs 1 --warm-up 10 --records 100000`, three times each, in turn and with the same seeds, on 32 cores of the slower machine. Each run was stopped after 130 s.

| | Seconds to verified | Write p99, ms | Stall, ms | Failed requests, violations |
|---|---|---|---|---|
| `557d538` | No run ended. The first and third had not been verified; the second's log was not kept. | | | |
| `7e21616` | 7.1, 6.5, 5.0 | 40, 26, 20 | 45, 38, 24 | 0, 0 |

Start-up and warm-up take about 30 s of the 130, so the gain is over tenfold, and its size is not known. A seventh of the records was meant to let the baseline finish, and was still too many.

## What the fixes for lost writes cost
**`bf7bdb2`** is the release that lost writes under rewrites, subscriptions and restores. **`9e05efb`** has the fixes, the one fingerprint and
suspensions, and no work on speed. **`c61e2cd3`** has the rest of the fixes, and is the last commit before the code was split into packages and
the live path was rewritten. Later speed work should be timed against it and the release.

`bin/bench split --only switchback --runs 1 --warm-up 10 --records 200000 --rate 2000`, three times each and in turn, on 32 cores that ran nothing else.
No request failed, and no promise was broken.

| `split` | Seconds to verified | Write p99, ms | The same before `start` | Stall, ms |
|---|---|---|---|---|
| `bf7bdb2` | 37.0, 6.5, 5.9 | 17, 18, 19 | 8.5, 7.8, 7.5 | 21, 24, 19 |
| `9e05efb` | 5.2, 8.4, 9.7 | 35, 29, 24 | 7.4, 8.5, 8.6 | 25, 23, 19 |

An earlier series, with the same flags, had `move` too. `bc562ed` came before a look's round trips were cut from 11 to 4.

| | Seconds to verified | Write p99, ms | Worst 10 s of the whole job, ms | Stall, ms |
|---|---|---|---|---|
| `split` at `bf7bdb2` | 15.0, 6.6, 5.4 | 19, 19, 17 | 21, 20, 23 | 21, 23, 18 |
| `split` at `bc562ed` | 6.2, 6.8, 7.9 | 37, 27, 30 | 39, 32, 24 | 25, 20, 21 |
| `move` at `bf7bdb2` | 7.2, 10.1, 13.6 | 68, 44, 31 | 257, 150, 156 | 73, 78, 78 |
| `move` at `bc562ed` | 14.3, 11.1, 11.9 | 50, 31, 33 | 300, 311, 333 | 117, 89, 86 |

The split missed 20 ms in six runs of six, and a move's worst window about doubled.

### Why the split's p99 rose
The copy lasts six seconds, so a stall of 60 ms is 1% of its writes. We logged each statement's CPU time around `start` (`log_statement_stats`, one shard), since
the machine was shared and wall time said little. Each column is one run, in ms of CPU time.

| | `bf7bdb2` | With the fixes | Plans warmed first | Only the triggers read (chosen) |
|---|---|---|---|---|
| Under the lock that ends the copy | 14 | 64 | 42 | 12 |
| Of that, the new fingerprint | 1.2 | 52 | 32 | under 1 |
| Under the lock that starts mirroring | 14 | 14 | 12 | 18 |

**The main cause** was the step that attaches the foreign keys. It changes our triggers, and to carry the round's fingerprint over that it read all facts three times while
writers waited. It now takes the noted facts, and reads only the triggers' marks again. Of our two guesses, the first call on each connection is a smaller cause: 12 to 14 ms, from 6 to 8.
Looks hold up no writer, but each costs the server about three times what it did.

The same command as above, in turn, on 32 cores that ran nothing else. One run of `bf7bdb2` was stopped at our limit of 75 s. No request failed, and no promise was broken.

| `split` | Seconds to verified | Write p99, ms | Worst 10 s of the whole job, ms | Stall, ms |
|---|---|---|---|---|
| `bf7bdb2` | 6.0, 13.5 | 17, 19 | 18, 21 | 18, 21 |
| With that step mended | 15.9, 6.7, 6.8 | 18, 25, 22 | 60, 56, 41 | 23, 23, 33 |

**It still misses 20 ms in two runs of three, and the job's worst window is two to three times the release's.** We have not looked at the move's.

**The later step was contract.** By one shard's log on a shared machine, it held its lock for 84 ms, and 50 of those were in raising the fences. With the mirror gone, the test
for a cutover was null, so the verdict was asked for all the same, from new functions that had to read the whole catalog. That call now takes 1 ms, and the locked part 47 ms, with
38 of CPU time. Most of the rest is dropping the old functions, the triggers and the commit. A cutover takes 5 ms of CPU time and a rollback 2. The window itself was not timed again.

### In CPU time
`bin/bench cost --checkout`, in turn, with all parts side by side on 32 cores that ran nothing else (`nodes` had 8 to itself). The first run of each side was stopped at our limit of 130 s, which leaves two.
"With the fixes" is `dda5ad3`. Rows without a flush and the index's had 600 calls, and `bulk-split` had 50,000 rows.

| Ratio (our µs) | `bf7bdb2` | With the fixes | With `--flush`: `bf7bdb2`; with the fixes |
|---|---|---|---|
| `routed_write` | 5.0, 5.0 (1,100, 1,058) | 4.9, 5.3 (1,364, 1,311) | 3.7, 3.6; 3.8, 3.9 |
| `mirrored_write` | 8.0, 7.5 (2,496, 2,158) | 7.8, 8.0 (2,192, 2,281) | 5.4, 5.6; 5.8, 5.8 |
| `cut_over_write` | 5.9, 5.7 (1,973, 2,090) | 6.3, 5.5 (2,098, 2,020) | 5.0, 4.9; 5.0, 5.2 |
| `moved_write` | 16.0, 15.8 (3,486, 3,438) | 17.4, 17.5 (5,068, 4,681) | 10.5, 10.5; 12.5, 11.7 |
| `indexed_write` | not run | not run | 7.6, 6.9; 9.5, 9.0 |
| `sql_write` | 2.6, 2.6 (464, 470) | 2.9, 3.0 (720, 615) | 1.8, 1.9; 2.2, 2.1 |
| `sql_mirrored_write` | 5.1, 5.1 (1,363, 1,248) | 5.8, 5.8 (1,498, 1,440) | 3.4, 3.3; 3.7, 3.6 |
| `routed_read` | 3.4, 3.3 (454, 467) | 3.4, 3.4 (561, 559) | 3.4, 3.4; 3.4, 3.6 |
| `bulk` | 2.7, 2.7 (111, 107) | 2.6, 2.4 (101, 94) | |
| `bulk_mirrored` | 17.0, 16.4 (653, 643) | 13.9, 18.3 (609, 636) | |
| `node_us_per_request` | 605, 609 | 615, 624 | |
| `idle_cores`; PostgreSQL's part | 1.26, 1.15; 0.48, 0.45 | 1.66, 1.51; 0.84, 0.77 | |

The fixes cost a routed write up to 7%, plain SQL 10 to 18%, a moved write 10 to 15%, an indexed write over a quarter, and an idle fleet 30%. The microseconds moved with the
machine's load, on the twin too, so trust the ratios.

**Choices of method.** We first flushed on both sides. That doubled the base, and the release then met a goal for `sql_mirrored_write_ratio` with no change at all. Without a flush the routed ratios are near
those of the first trials (5.4, and 8 to 13), so that is the default. `bulk_ratio` is below those trials' 5, perhaps because our base parses and rewrites a JSON history. A twin table on the
same server was rejected on paper: its time would have had our polling in it.

### Where a lone routed write's time goes
On a shared machine, with the fixes: self time by `track_functions` over 3,000 writes, which is wall time and includes the tracking.

| µs | `write` itself | `store_old` | `store_new`, `load_new` | `epochs` | `requested`, `keys_of`, `load_old` | All of `write` | Polling (`catalog_mark`) |
|---|---|---|---|---|---|---|---|
| Adopted | 587 | 230 | | 95 | 157 | 1,120 | 92 |
| In a split | 686 | 283 | 419 | 110 | 182 | 1,858 | 168 |

By `perf`, the server spends 22% in starting executors, 13 to 17% in commits with their flush, and 2 to 3% in changing settings. So the number and size of the statements matter more than the settings.

## After the live path was rewritten
`6b35b6d8` against `bf7bdb2`, in turn. [earlier-figures](earlier-figures.md#figures-of-the-live-path) has the medians of `cost`. These are all the runs, each part on its own virtual machine of 8 cores.
An earlier series, of `58a3302d` on other machines, is beside them, because the machines differ by more than the runs do.

| | `bf7bdb2` | `6b35b6d8` | `58a3302d` |
|---|---|---|---|
| `routed_write_ratio` | 4.14, 4.01, 3.98 | 2.21, 2.55, 2.51 | 2.41, 2.60, 2.35 |
| `sql_write_ratio` | 2.13, 2.01, 2.13 | 1.56, 1.64, 1.58 | 1.62, 1.54, 1.66 |
| `mirrored_write_ratio` | 6.04, 5.98, 6.10 | 4.23, 3.94, 3.81 | 4.43, 4.16, 4.33 |
| `sql_mirrored_write_ratio` | 4.30, 3.94, 3.93 | 3.50, 3.72, 3.79 | 3.57, 3.45, 3.59 |
| `moved_write_ratio` | 12.7, 12.3, 12.2 | 5.79, 5.82, 5.94 | 5.87, 6.48, 6.45 |
| The same after cutover | 11.5, 11.3, 13.0 | 7.52, 7.37, 7.24 | 7.88, 7.63, 7.56 |
| `indexed_write_ratio` | 8.18, 8.78, 8.84 | 3.15, 3.07, 3.08 | 3.35, 3.19, 3.14 |
| `node_us_per_request` | 523, 525, 530 | 294, 287, 293 | 279, 269, 289 |
| `idle_cores` | 1.23, 1.34, 1.37 | 0.30, 0.30, 0.30 | 0.31, 0.23, 0.26 |

The release meets the target of `sql_mirrored_write_ratio` on these machines unchanged, and gave 5.1 on the quiet 32 cores. So a ratio depends on the
machine more than we had hoped, and today's have not been measured there.

| `split`, as above, on 32 quiet cores | Seconds to verified | Write p99, ms | Worst 10 s of the whole job, ms | Stall, ms |
|---|---|---|---|---|
| `bf7bdb2` | 31.3, 5.6, 6.5 | 17.7, 16.1, 19.4 | 24, 15, 16 | 26, 21, 21 |
| `6b35b6d8` | 6.9, 7.0, 6.7 | 18.9, 20.1, 21.1 | 17, 18, 18 | 29, 23, 22 |

| On 8 cores, with 2 shards | `bf7bdb2` | `9f57cba4` |
|---|---|---|
| `window`, writes a second with both layouts | 3,667, 2,378, 2,378 | 6,167, 6,167, 6,726 |
| The same with no migration | 4,361, 4,000, 3,667 | 12,340, 13,450, 6,726 |
| `split` of 175,000 at 2,000 writes a second: seconds to verified | 26, 38, 28 | 41, 29, 53 |
| Its write p99, ms | 85, 46, 134 | 30, 30, 30 |

The worst window is back to the release's. The cheaper write has not made the copy faster: on 8 cores it took longer, and still missed 20 ms.
