# Holding a split's p99, and keeping pace through noise
## Problem
[The third throttle](third-throttle.md) held 20 ms in none of six splits. [On separate machines](rehearsing-at-eight-shards.md) it slowed to 1,000 records a second for noise that it did not cause.

## Where the slow writes are
[holding-the-p99-trace.patch](holding-the-p99-trace.patch) lays each write over 20 ms to the step or pause that it met. Each row is one traced run on 32 cores, **with no check of the history**.
The counts are the worst shard's. "Wait" is how long the cores waited for the host, in seconds.

| Agents' collector; aim for the p95 | Wait | Seconds | Shard's p99 | Expand and its next second | Attach | The rest | Allowed |
|---|---|---|---|---|---|---|---|
| G1; 65% of the target | 1 | 13.2 | 26.0 | 133 | 31 | 95 | 151 |
| ZGC; 65% | 3 | 11.2 | 21.4 | 67 | 31 | 78 | 129 |
| The same | 27 | 17.2 | 24.7 | 166 | 65 | 130 | 197 |
| The same | 130 | 24.4 | 24.6 | 254 | 50 | 284 | 278 |
| Shenandoah; 65%, with chunks of 8 ms | 15 | 16.8 | 29.1 | 88 | 34 | 343 | 191 |
| ZGC; 55% | 2 | 12.2 | **18.3** | 64 | 28 | 15 | 140 |
| The same | 13 | 14.1 | **18.0** | 68 | 35 | 17 | 139 |

The steps take about 100 of 140, so the copy may cause almost none. G1 paused agents for 13 to 19 ms, ZGC for 3 at most, and Shenandoah for 7. Shenandoah's run was spoilt by a stall of all four stores.
The last two ZGC runs at 65% had busy hosts, and G1 at 55% was not run. So **the collector's gain by itself is not known**: an untraced run with G1 at 65% took 11.8 s at 21.2 ms, like ZGC's best.

## What changed
| Change | Gain | Cost |
|---|---|---|
| Agents use ZGC | No long pause | 675 MB resident for 475. The tests' fleets keep G1, so only benchmarks and the testers' checks run it. |
| For 20 s after a step's stall, the aim is 55% | The rest fell from 0.6% of writes to 0.1% | 1 to 3 s |
| Attach plans its fingerprint before its lock | 2.5 of 13 ms by the statement log; none seen under load | |
| A chunk that has claimed its records waits 200 ms for a lock, not 20 | Unthrottled on three cores, chunks timed out 1,900 times a minute while they waited to extend the table. Not measured since. | A writer may wait that long behind a chunk that meets its unique value |

An aim of 55% at all times failed three of the simulator's limits, by 6 to 15%. Those cases have no step, and hold at 65%, as a long copy would. So the aim now depends on whether a step has spent slow writes.
A stall of over two windows' allowance cannot be made up for, and lowers nothing. We knew when we chose that rule that it leaves `aLoneStallCostsAboutItsOwnLength` as it was.

## Noise
By reading, the budget's line has a trap. It began from a presumed rest with no slow write, and real rests never entered it. At a steady low pace, more than one stall a second is then blamed on the work for good.

`OnAndOff` compares each rest with the work just before it. If slow writes come in three of twelve rests, and a sign test finds the work no worse, the budget does not bind, and a rest that is a fifth slower is believed at once.
The line also starts from the share of slow writes before the work. Simulated seconds on three seeds, with 15% of writes held up in spells of 20 s:

| Form | Seconds |
|---|---|
| No such test | 93, 88, 95 |
| Three rests must be worse than their work | 77, 87, 85 |
| Three rests must have slow writes | 68, 67, 68 |
| With the line's new start: as it is | 69, 68, 67 |
| No noise, where the target binds | 77, 80, 77 |

The line's start took the case of small noisy machines from 151, 155 and 165 s to 152, 148 and 158, together with believing only a clearly slower rest.
[Extra rests whenever pressure stays high](holding-the-p99-extra-rests.patch) gained nothing on another model of noise: 90, 88 and 92 s for 92, 88 and 89.

**None of our three models of noise showed the real slowdown,** which was five to ten times. The worst cost about a third. So the simulator does not show that this mends it.

## The tests' limits
The limit for small noisy machines had been raised to 187.5 s after it failed, and is 165 again. A chunk's had been raised from 10 ms to 15. It is now the rule itself, half of the target beyond a tiny chunk's time: 11.2 and 12.6 ms.
Chunks of 8 ms failed two simulated cases, one of them on a single seed. `stallsThatTheCopyCausesAreSpreadOverEnoughWrites` repeats exactly, but has so little margin that any change of the throttle may tip it.

## What is left
- Expand is a lock of 8 to 11 ms and then cold calls of 28 to 58. When those are long, they alone break a shard's p99. Attach is a lock of 12 to 18 ms and calls of 12 to 28.
- The first chunk begins at 2.1 s: 1.2 of rehearsal, 0.6 for tables and functions, and 0.3 for facts, a look and the ranges. Nothing was built for that.
- The last shard's copy ends up to 4 s after the first's, and the others' room is then not used up.

## Result
Untraced and checked, four of six splits held, at a median of 13.0 s, where none had at 13.5. Both misses had a long stall at expand, whose cause was not traced. `--young` held in its one run.
Two single runs were worse than before, and neither was traced: `--load sql` took 26.6 s for 15.4 and still missed, and `peak` had a p99 of 1,594 ms for 221, on a host three times as busy. ZGC needs spare cores, so it may share the blame there.
