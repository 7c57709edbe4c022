# What holds a search

**Problem.** A search may be held for 500 ms at a switch. At 5,000 writes a second the longest took 2 to 3.6 s, and the p99 was over a second
with no switch near.

## Where the time goes
I suspected a target that had never been searched, and the steps between the fence's close and its opening. Timers in a throwaway build
showed neither. A look at the fence took 1 ms at the median, a search itself about 20, and a drain mostly under 100. **The rest is refreshes.**
A search may sit out the refresh under way, the rest after it, and its own. At a switch it may wait for the switch's refresh, and then for its
own of the target.

Forty thread dumps of the server, on a busy machine, caught 84 threads in a refresh:

| Doing | Threads |
|---|---|
| Closing a memory-mapped file, for which Java must stop by every thread | 28 |
| Creating a file | 19 |
| Waiting for another refresh of the same shard | 8 |
| Walking the stack, for OpenSearch's check of file permissions | 6 |
| Anything else, the writing of the index included | 23 |

So a refresh costs by the file more than by the document.

## Options
Each row is one run of `bin/bench reindex --only switchback --runs 1 --records 100000 --warm-up 20 --throttle off` on machine B, whose host was busy, so
only large gaps count. All but the fourth were stopped after the switches and before their report. Times are in ms.

| | A search's refresh: median, p90, p99 | Switches given up |
|---|---|---|
| As it was | 294, 849, 1,882 | 3 |
| **No memory-mapped files. Chosen.** | 126, 375, 1,133 | 4 |
| That, and an eighth of the rest between refreshes | 182, 452, 801 | 3 |
| That, and G1 for ZGC | 211, 414, 741 | 2 |
| The short rest, and a held search asks for the target's refresh at once | 229, 612, 1,061 | 4 |

A shorter rest made the typical refresh slower, and the long rest protects a small server, so it stays. Asking early gained nothing that showed: a
shard refreshes one at a time, so the switch's own refresh then has to queue.

The last column was the surprise. Each run has three switches, and they gave up about once each, because the limit of 300 ms was less than an
ordinary drain and refresh. The old side then reopened for a moment, and the same searches were held again. The limit is now at least four times what
the catch-up before the close took. A search also looks at the fence every 50 ms, not 250, while it waits for a refresh that a switch may have made useless.

## Result
On B the goal holds at 100 writes a second, and is [missed from 250 up](../docs/benchmarks.md#figures-of-reindex). At 5,000 the longest search at a switch
was within the range from before, on a host too noisy to show a small gain. While an ordinary search may wait for two refreshes and a rest, and a
switch adds two more, 500 ms needs every refresh to end in about 100.

## Not tried
A search that has seen the fence open since it arrived needs no refresh of the target: the switch's own began later. That would save one refresh for
the searches that wait longest. It is a new rule, so it belongs in `spec/search.pml` first.
