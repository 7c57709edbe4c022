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
suspensions, and no work on speed. Later speed work should be timed against both.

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

**The split no longer holds 20 ms at this size, in six runs of six,** and a move's worst window has about doubled. The times to verified overlap. We have not
found the cause. The p99 before `start` has barely moved, and the copy lasts only seconds, so our guess is the first call of the new, larger functions on each
connection. The guards themselves add 60 to 120 µs to a mirrored write ([rewritten-tables.md](rewritten-tables.md)), which is too little to explain it.
