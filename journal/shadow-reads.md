# Shadow reads

## Problem
Before cutover an operator wants to know that the new layout answers real reads rightly, and how fast. Verification says only that the layouts agreed when it ran.
The obvious design, to repeat a read on the new layout and compare it with the reply that the client got, raises a false alarm whenever a write falls between the two.

## Options
Only those marked as taken were built. The others fell to argument, not to measurement.

| Question | Option | |
|---|---|---|
| What is compared | The client's reply with a later read | It needs the reply kept in memory, and a version to excuse each race. |
| | Both layouts inside the client's own call | Exact, but the client waits for it, and a move has no such call. |
| | **Both layouts again, later, by the key alone** (taken) | One snapshot in a split, and equal versions in a move: the rules that verification already trusts. The client's path gains one write of a reference. The old layout is read twice, and always from the cache. |
| Which reads | A percentage, through a queue | The cost grows with the traffic, so it needs a bound, a thread and a setting. |
| | **The latest one at each look** (taken) | Five a second on a shard at most. A busy key is taken as often as it is read, and a quiet shard has every read repeated. It runs in the loop that copies and verifies, which is idle by then, so it cannot race with a round or an amendment. |
| When | From the start of the copy | Each key would need a check that it has been copied, and a move's indexes are not built yet, so the times would mislead. |
| | **While the verdict is clean** (taken) | Any difference is then news. |
| What a difference does | It is shown | The gate would let a cutover through that is known to give a wrong answer. |
| | It joins the table `differences` | That names the key at once, but it is a second writer of verification's result, in two kinds of store. |
| | **It voids the verdict** (taken) | That is stored already, survives the agent, stops cutover, alerts, and leads to `verify`, which finds every such record and not just this one. No stored table changed. |

Searches are left out. Two layouts of an index are meant to differ, and they are fed and refreshed apart, so no rule tells a race from a difference. `compare` serves there.

## What it costs
With 1,000 employees on a loaded machine, the median read took 0.06 ms from the JSON column and 0.13 ms from the split tables, so five pairs a second are about a thousandth of one core, before the
call's own overhead. A move makes three calls for each. The effect on throughput has not been measured.

## How it is checked
`ShadowReadsIT` rewrites and reads one record without a pause, in a split and in a move, and expects no difference. It then changes another record in the new layout alone. That change has to pose as the mirror's own:
disabling a trigger, as the other tests do, voids the verdict by itself, and would prove nothing. With the comparison of versions taken out, the move raises a false alarm and the test fails.

I first gave the simulator's store a shadow read that did nothing, since a read changes no schedule. The test that holds that store against PostgreSQL refused it at once.
