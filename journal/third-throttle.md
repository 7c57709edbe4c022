# A throttle that steers by the bulk of the writes
## Problem
With [the second throttle](second-throttle.md) a split took 13 to 17 s and a rebuild about 60, and neither held 20 ms. To learn what a pace really costs, we let fixed
paces take turns within one run on a quiet machine of 32 cores, for 0.7 s each. That cancels the host's noise.

| Streams a shard; chunk | Thousands a second, copied; verified | Write p50, p90, p99 |
|---|---|---|
| Split: none | | 5.2, 7.5, 11 |
| 2; 100 | 59; 53 | 5.6, 8.2, 12 |
| 3; 50 | 70; 68 | 5.8, 8.5, 13 |
| 3; 100 | 81; 77 | 5.9, 8.8, 13 |
| 3; 400 | 92; 88 | 5.9, 8.9, 14 |
| 4; 100 | 120; 58 | 6.9, 11.1, 19 |
| Queued rebuild's copy: none | | 3.8, 7.0, 11 |
| 2; 500 | 102 | 4.0, 7.4, 12 |
| 2; 2,000 | 122 | 4.3, 8.3, 18 |
| 3; 1,000 | 133 | 5.3, 14.1, 28 |

So the roofline at a held p99 is about 8 s of chunks for the split, and 10 s for each of a rebuild's two passes. The throttle lost the rest by answering stalls that
no pace prevents: attach, the agent's collector, and the queue behind the hottest record. On `--schema wide` that record's shard took 39 s, and two others 16.

## The design
| Part | Rule |
|---|---|
| `Aim` | The p95 stays under 65% of the target, or the median within a tenth of what it is at rest. That is a quarter where writes miss the target anyway, or under one stream runs. |
| `Level` | One gain, in place of steps that grew and shrank. Verification starts from the copy's level. |
| `SlowWriteBudget` | A line through the last 20 s of slow writes against streams. Only its slope is the work's doing, and only if it is over one standard error. |
| Chunks | 10 ms for the copy, and 35 ms for an index, which had 160. Verification follows every third chunk. |
| The end | The copy's last fifth is verified while the foreign keys are validated. Computed to gain 0.5 s; the run that would have shown it was spoilt. |

## Forms that were timed
One run each, with tracing added. The steps got shorter meanwhile, so **only the first table shows a change by itself**. † marks a busy host.

| Form | Split: seconds, p99, worst shard | Queued rebuild: seconds, worst window |
|---|---|---|
| The second throttle | 16.7, 19.7, 21.8 | 57.7, 21.8 |
| The p90, and slow writes divided by work | 18.9, 21.9, 27.0†; 68 s with `--young`† | 56.6, 24.9† |
| The line in its place | 14.6, 26.7, 29.3† | 41.2, 18.7 |
| The p95 at 60%, the easier limit in each interval | 13.7, 23.4, 25.5; 20.5 s with `--young` | 27.5, 20.8 |
| The same at 55%, with chunks of 8 ms | 11.3, 19.6, 20.7 | |
| At 60%, with those chunks and five lanes for writes | 11.7, 21.2, 27.3 | |
| The limit chosen by the last second | 17.0, 21.8, 24.6; 26 s on `--schema wide`† | |
| The same at 52% | 14.4, 17.2, 18.6: **the only split that held** | |
| As it is | 12.6, 21.0, 23.1†; 13.2, 20.0, 22.4 | 41.5, 19.2 |

Two more splits were spoilt by a swamped host, and so was the peer's run. A rebuild whose writes wait went from 62 s to 51, at a p99 of 49 ms against 38 at rest.

[third-throttle-trace.patch](third-throttle-trace.patch) has the tracing and the fixed paces. The forms that lost were on no branch, and have no patch.

## Wrong guesses
- **That slow writes divided by work is the work's cost.** A hot record's come at any pace, so the ratio rose as the pace fell, down to a tenth of a stream.
- **That a stall belongs to the streams of its own interval.** It lengthens the chunks that meet it, so foreign stalls looked caused: 30 simulated seconds for 24.
- **That the easier of two limits can be taken ten times a second.** A burst hardly moves the median, so none counted.

## What is left
[A later entry](holding-the-p99.md) takes up the aim, the collector and the noise.

- A faster split has fewer writes around the steps. A shard may have about 125 slow ones, and expand and attach take 70 to 130.
- In a split the agent sees only 60 to 80% of the clients' slow writes, which the simulator's model lacks. A lower aim would probably hold, but costs the model's
  split more than its limit of 16 s.
- Stalls early in a pass, when the agent compiles and collects most, still look like the pace's doing. One shard then trails for up to 20 s.
- The agent's collector pauses for up to 30 ms in a rebuild. About half of that run's slow writes lose their time outside the store.
- Small noisy machines lose about a third of their pace in the simulator. There are no fewer constants than before.
- Not built: a rebuild's verification beside its copy, which saves no work, and [the staged copy](staged-copy.md) under this throttle.
