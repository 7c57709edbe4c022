# What a split's steps cost a shard

## The problem
The first chunk came 2.3 s after `start`, against an aim of 1.4. On 64 shards of one machine, at 6,250 writes a second, a cutover made over 10,000 writes slow, although
its own work on a shard is one short transaction. We logged every statement of the agents with its caller, by [the earlier patch](shorter-steps-trace.patch).

First we timed `split` on 0.6 and on `22b3bea4`, which had added a placement trigger and other checks. They took turns on 32 cores:

| | Verified, s | First chunk, s | Write p99, ms |
|---|---|---|---|
| 0.6 | 13.5, 11.8, 12.3 | 2.28, 2.27, 2.52 | 21.2, 18.0, 18.3 |
| `22b3bea4` | 12.9, 11.1, 15.2 (a busy host) | 2.33, 2.36, 2.82 | 19.4, 20.2, 18.7 |

So there was nothing to win back that three runs could show.

## Where a split's time goes
One traced run on 32 cores, before the changes below. It was verified after 13.5 s.

| From, s | |
|---|---|
| 0 | The rehearsal: 0.66 s of lookups and scratch tables, 0.26 for its functions, and 0.27 for the facts and the sample |
| 1.19 | The command is committed |
| 1.30 | The new tables |
| 1.44 to 1.49 | The ballast, lookups, and the functions' text |
| 1.61 to 1.73 | The functions: 520 kB of SQL, in 0.21 to 0.27 s |
| 1.93 to 2.01 | The lock, for 11 to 14 ms. Then the old functions are dropped, the facts are read, and a look reads them again. |
| 2.12 to 2.45 | The copy: on each shard 20 s of chunks, and 10 of verification, at about three streams |
| 9.7 to 11.0 | Attach, and a look of 0.25 to 0.45 s |
| 10.1 to 11.4 | `ANALYZE` and the foreign key, 0.6 to 0.7 s, beside the last fifth of verification, which takes 1.3 to 1.6 |

**The roofline.** One session on an idle core copies a row in 2.9 µs and verifies it in 2.4, and its profile is flat. That is 44 s for the 8.4 million rows, or 2.2 s on the 20 cores that the load leaves.
Beside the load and each other, the chunks took 120 s. Three sessions at once took 5.9 µs a row to copy, and were waiting in only 8% of samples, so that is the processors and not a lock.
On 20 cores that is 6 s, and with the 2 s before and the 1 s after, 9. **So twice the peer needs the throttle to give the copy all idle cores, and leaves nothing to spare.**

**The stall at expand** is the lock and then each writing session's first two calls, of 44 to 65 ms and then 20 to 57, with a hot key behind both. The longest wait was 119 ms. On a swamped host a single call took 94.
We did not meet the trial's stall of 200 ms on a quiet one, and take it for the same three waits, each at twice its length.

## What a cutover costs
Looks. On 12 shards, a whole job took 159 of each, against 134 chunks. A look is about 20 statements, and at best 13 ms, or 19 once cut over. The first in a session, or after a swap, takes 100 or more.
Each cutover brought ten to twelve: the gate's, one for the orders, three until the looks rest again, and those of the `status` that ends the wait. The gate needs two and took three or more, because each reply to a report
asked again for a look that was under way. They all bypass the agent's budget, and come to every shard at once: on 64 shards about 15 CPU-seconds within one.

## What changed
| Change | Its own gain |
|---|---|
| A table's lookup has no parameter | Expand and its rehearsal make 34, which spent 85 ms planning and 30 running. The driver forgets its statements at any DDL, and the server plans the first five runs of each. About a third of those plans are left, by count; not timed again. |
| The step leaves the facts to the next look | The step read them (49 to 93 ms) while a look found their row locked and read them for itself (49 to 126), and the next look planned the reading once more. Now one session reads them twice, with one plan. |
| The copy begins before that look, and the build before the one after attach | The look's length: 0.15 to 0.4 s, and 0.25 to 0.45, by the trace above |
| An ask counts once until it is answered; a look asks for the new tables' unique rules only if an old one ends | With the turns, looks at each of 64 shards fell from 133 to 87 a job. That job was also shorter. |
| Shards of one machine take turns at looks too, and at attach | Below |

## Should shards take turns?
Yes. `peak` on 12 shards, 24,000 records and four cores of a busy machine, at 400 writes a second. The two forms took turns, and attach had no turns yet.

| | Turns at expand, contract and looks | None |
|---|---|---|
| Slow writes before the first chunk | 601, 750 | 1,665, 1,284 |
| At two cutovers | 679, 549 | 1,178, 921 |
| At the rollback | 226, 271 | 470, 415 |
| At contract | 790, 1,085 | 1,880, 1,448 |
| Contract's longest wait, ms | 179, 216 | 1,257, 1,002 |
| Verified, s | 19.5, 16.3 | 17.3, 14.5 |

They cost 2 s and halve the slow writes, but four cores still cannot hold 20 ms through a step of twelve shards.

On 64 shards and 32 cores we have one run before the turns at looks and one after, and the host was swamped in both: write p99 was 68 and 1,243 ms before `start`. Contract made 171,361 and 50,035 writes slow,
and the cutovers 49,315 and 44,493. That shows nothing.

## Not built, and wrong guesses
| Idea | |
|---|---|
| Warming the writers' sessions | No session can see the new functions before the commit that makes them the only ones, so there is nothing to warm for expand or contract. [That needs a schema for each generation.](shorter-steps.md#tried-or-weighed-and-not-built) A cutover could be warmed, but on four shards it makes only 17 to 33 writes slow. |
| The swap overflows the queue of invalidations, and so empties every session's caches | The queue holds 4,096. By `pg_waldump`, contract's commit sends about 2,200 and the drop after it 2,600. We did not count expand's, which has more functions. |
| Turning off the driver's `flushCacheOnDdl` | It would save the remaining plans, about 40 ms. But a step's session would then keep statements whose result types it has just replaced. |
| A session kept for looks | A look lands in 2.7 sessions of a shard, and each plans it for 0.1 s. It would add a connection to every server. |
| A rehearsal with no seal of its facts, and only the functions that it calls | About 0.15 s by the log |

**What stands in the way of 1.4 s:** the rehearsal and the real step each make some 240 functions, about 50 tables and views and a reading of the facts, one after the other, and nothing may change before the first has ended.
No kind of statement has over 8% of that. All the savings above come to about 0.6 s. The rest needs every shard to prepare its step in an open transaction while the rehearsal runs.
