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
