# A steady throttle, with a floor amid noise

## Problem
Three complaints, each traced with [fourth-throttle-trace.patch](fourth-throttle-trace.patch) or read from `status`.

**On a quiet machine it hunted.** One run each of `split` on 32 cores, at 0.6's steps, with no check of the history:

| Pace | Seconds | p99; worst shard | Slow writes from expand to the end of the copy |
|---|---|---|---|
| The third throttle | 13.2 | 19.1; 21.0 | 141 |
| The same, ignoring lone stalls and starting at two streams a shard | 11.9 | 20.1; 23.6 | 204 |
| Three streams a shard, fixed | 11.0 | 21.0; 26.3 | **2** |
| Four, fixed | 9.1 | 26.2; 30.6 | 12 |

The first two rows include an attach or two, since their shards ended far apart. Even so, a fixed pace is both faster and gentler. Writes show nothing until the processors are full: the pressure was 0.8 at three streams and 0.9 at four. The level therefore rose by a stream in each tenth of a second, overshot,
and fell. The hottest shard's own level sat at 1 to 2 for a tail that its streams did not cause, and that shard ended last. The fixed paces missed the target only at the steps, where the copy went on beside attach and the build.

**On shared hosts it starved the copy.** On eight machines of four cores, the median write took 20 ms with the copy and without, and drifted between 8 and 25 as the agents saw it. The split took 218 s where a free copy needs about 40.
Shards ran at 15,000 records a second in good spells and under 2,000 in most. On 64 such machines, shards were "queueing" for 41% of their time, with 40% of their cores idle.

**With many shards on one machine it excused an overload.** In `peak` at 6,250 writes a second, the shards take turns at expand for 13 to 28 s. Steps do not rest, so the rests learned them, and then the copy's own queue:
the median "at rest" crept from 4 ms to 39, and each agent ran up to 7 streams. A shard that began late took the others' work for usual. With half a stream fixed, the median fell back to 7 ms once expand had ended.

## The design
| Change | Why |
|---|---|
| Near where it last fell, a level rises by a fifth of its gain, which grows back in 2 s | The hunting |
| One slow interval counts for 1.1 at most, unless the next is slow too | A stall halved the level. |
| A shard's own level falls only if its median has risen more than the others' | The hot shard |
| `Floor`: where writes miss the target anyway, an agent keeps up to 1.5 streams a shard. It moves by each rest against the moments before it, and yields to a median of 2.5 times the usual. | Drift cancels in such a pair, and in nothing else that we tried. |
| The budget of slow writes binds amid noise only if those pairs blame the work, and elsewhere only if stalls have become more frequent than before | A steady pace gives its line nothing to go by. |
| A median at rest that has doubled, and is over the target, is believed only after a rest of over 1 s | A queue drains only by the room that the work leaves. |
| In its first minute a shard learns nothing from a rest beside one of its agent's steps, and its baseline is from before the migration's orders | `peak` |

## In the simulator
Earlier models of noise had never shown the real slowdown. A median that drifts over 1.5 s, with stalls, comes nearer, but is still milder than the machines were. Ranges are over 8 seeds, or 3 for the last but two and 16 for the last two.

| Machine | Third: seconds; p99 | Fourth |
|---|---|---|
| A shared host, whose p99 is 85 ms with no copy | 66 to 90; 88 to 196 | 58 to 65; 84 to 96 |
| The same, with under a core to spare | 107 to 127; 88 to 124 | 81 to 114; 94 to 127 |
| 16 shards on one such host | 38 to 46; 109 to 151 | 36 to 40; 96 to 106 |
| Stalls that come anyway, 0.4 a second | 21.5 on average | 19.8 |
| Stalls that the copy causes | 31; 2 seeds missed the target | 31; 1 missed |

The changes were not timed one by one.

## On 32 cores
`split` to verified, alternately, with the indexes built after the copy and no check of the history. "Wait" is how long the cores waited for the host, in seconds. **The third throttle's runs had the busier hosts,** so the gain is smaller than it looks.

| Throttle | Wait | Seconds | p99; worst shard | Slow writes: at expand; later |
|---|---|---|---|---|
| Third | 23 | 23.5 | 22.1; 23.3 | 767; 328 |
| Fourth | 5 | 10.0 | 18.9; 20.6 | 253; 137 |
| Third | 95 | 20.7 | 45.8; 47.6 | 328; 15,104 |
| Fourth | 12 | 12.7 | 17.5; 18.3: held | 283; 139 |

The level stayed at 7 to 9 streams an agent, and about 20 writes were slow between the steps. **The aim of 8.5 s, held, is missed.** The first chunk comes at 1.9 s, the level takes a second to rise, and expand and the builds
make 370 to 400 slow writes, where a run of 8.5 s may have 340. `peak`, a move and a rebuild were not timed with this throttle.

The third throttle also starved an extraction of 64 links with four writes a second each. No rest there could have the two slow writes that showed noise, so among five writes or fewer one now does. That is reasoning, and was not run.

## What failed
- **A floor alone.** With under a core to spare, one stream built a queue that outlasted the rests and excused itself: a p99 of 1.4 s, and no end in 300 s. The long rest and the yielding ended that. The third throttle had the same trap, and fell into it less often.
- **A floor for the whole agent that stayed as shards finished.** The last shard then had five streams.
- **A floor of two streams** was no faster.
- **Counting every slow write as a stall** when asking whether stalls had become more frequent. The ordinary tail hid those that the copy caused, and 7 seeds of 16 missed the target. A smaller budget did not mend that.
- **Having the steps take turns under the throttle** was designed before we found that expand already takes turns.

## What stands in the way
- On 64 shards of one machine, expand alone lifts the median write from 3 ms to between 13 and 20, at the slowest pace of the copy. No throttle of chunks can hold that run.
- A build is one statement and takes no turn, so at a copy's end it comes on top of the streams.
- An agent holds about 675 MB in `split` and 770 in `peak`, since ZGC's heap of 512 is touched at the start. With `-Xms224m -XX:SoftMaxHeapSize=224m` it held 384 and 587, in one run each. That was not taken:
  it still misses 512, its cost in processor time is not known, and three migrations at once on 64 shards fill the whole heap.
- There are more constants than before.

## With everything else, against 0.6
`bin/bench split --runs 1 --warm-up 14 --only switchback --until verified`, on 32 cores, alternately, with the history checked. The peer was not run.

| | Seconds to verified | Write p99, ms | Held | Read p99, ms | The cores waited for the host, s |
|---|---|---|---|---|---|
| `b1912c30` | 21.6, 16.1, 17.2 | 19.5, 21.6, 18.0 | 0 of 3 | 10.3, 10.6, 9.8 | 24, 13, 15 |
| `293fa6ec` | 11.9, 15.5, 20.5 | 19.2, 17.0, 16.2 | 2 of 3 | 16.5, 15.2, 15.0 | 1, 6, 20 |

**This shows no gain in time:** the six times rank exactly as the host's waits do. Reads are slower by 5 ms at p99, which we put down to [the tick](a-shards-tick.md).
