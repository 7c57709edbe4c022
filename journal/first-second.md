# The stall when mirroring begins
## Problem
The second after `start` had a write p99 of 90 ms. That alone broke the 20 ms target in the first 10 s window, and the
[throttle](throttle.md) then paid for it by copying at half speed: 16.9 s, where the first release took 10.4. The step holds its lock
for only 15 ms.

## How I found the causes
I laid three records side by side, in steps of 10 ms: each request's latency by shard, the servers' logs of statements over 6 ms, and a flight
recording of each JVM. In one run clients waited 100 to 300 ms for a third of a second, reads too, while no statement took over 16.

1. **Calls that waited for the lock lost their connections.** They were inside functions that the step dropped, so they failed with
   `cache lookup failed`. That error [must evict the connection](bugs-found-by-torture.md), so a lane then waited for a new server process,
   a password exchange in cold code and an empty catalog cache. That took up to 110 ms, on one shard at a time.
2. **The JVMs threw away their compiled code.** The agent had about 250 deoptimisations in 1.7 s and the router 60, nearly all on the
   path of ordinary requests. They came in waves: the first HTTP/1.1 request to a server that had seen only HTTP/2, the first plan through
   Jackson, the first SQL error, the first stale reply, and the first backlog in Netty's flow control, which the earlier waves had caused.

## Options
On 8-core machines, with 2 shards, one router, one agent and 1,200 writes/s, and the data in memory. Each figure is one run's count of writes
over 20 ms in the 1.5 s after `start`. The flags went to the load generator too.

| Compiler | Calls wait in the server | Calls wait in the agent |
|---|---|---|
| Its defaults | 189, 265, 294, 346 | 151, 170, 255, 293 |
| No speculation (`PerMethodTrapLimit=0`) | 79, 146, 172, 263 | 52, 122, 144, 225 |
| Small pieces (`MaxInlineLevel=3` and two more) | 48, 103, 161, 171 | 48, 81, 90, 616 |
| Both | 46, 50, 79, 113 | 42, 78, 86, 96 |
| No optimising compiler | 49, 119, 198, 208 | 47, 67, 98, 139 |

Those machines were noisy, and show little but that both flags together are best. The last row told me that the compiler could not be
the only cause, and led to the first.

Then `split` at its full size on 32 cores, with calls waiting in the agent, one run each:

| Compiler | Throttle | Slow writes in 1.5 s | Seconds | p99, fleet (worst shard) | Longest, ms |
|---|---|---|---|---|---|
| Defaults | tight | 205 | 12.6 | 12.0 (13.0) | 72 |
| Defaults | loose | 396 | 11.1 | 20.5 (37.6) | 136 |
| No speculation | tight | 102 | 8.9 | 16.4 (17.0) | 50 |
| Small pieces | tight | 142 | 8.4 | 17.0 (18.8) | 58 |
| Both | tight | 63 | 9.3 | 15.0 (15.3) | 39 |
| **Both. Chosen.** | loose | 77, 79 | 8.3, 8.0 | 15.0 (15.5), 15.2 (15.7) | 38, 42 |

I did not separate how much of the flags' gain is the load generator's. Its pauses count as latency, so it has them, for the peer too.

The whole benchmark ran 80 minutes later, when the host was slower: the offline limit took 4.0 s for 2.8. The p99 held in all three runs, but the split took 17 s.

**The cost.** On the small machines an ordinary write took about 1.1 ms with both flags and 0.9 without. On 32 cores its median was 2.1 to 2.3 ms with them, and 2.1 without.
So I took the cost for small, and it is not. Timed alternately on the slower machine, `window --trial 3 --records 50000` carried these writes a second at a p99 of 20 ms:

| | No migration | Both layouts |
|---|---|---|
| Without the flags | 11,000; 7,780 on a busy host; 10,090 | 8,485; 5,501; 7,780 |
| With them, in the load generator too | 7,780; 7,135; 7,135 | 6,542; 7,135; 7,135 |

**They cost about 29% of the highest rate.** They stay, because holding the p99 through a migration matters most, and routers and agents can be added. No speculation
alone did nearly as well against the stall, and its highest rate has not been measured. [Routers have since done without the flags](cost-of-the-nodes.md#the-compiler-flags).

## Not built
- **Rehearsing the rare paths at start-up.** The recording named over a hundred places, most of them in libraries, and a profile
  is gathered only while a method is warm but not yet optimised. Each new feature would add to the list.
- **Warming sessions before the swap.** The new functions have the old ones' names, so no session can see them until the commit. A schema
  for each generation would allow it. That would save the 10 ms or so that each session now spends on its first two calls.
- **Dropping the old functions later,** which is half of the lock's time. A call that waited must fail and not run the old code, and
  a spare agent's calls do not wait in this one.

## Wrong guesses
I first had calls wait in the agent at contract too, and one run's p99 there was 218 ms. The server removes a dropped table's files after it has released
its locks and before it replies, so the agent would hold calls for longer than the locks do. I did not confirm that this was that run's cause, but steps that drop
tables now leave the waiting to the server.

I had tried `PerMethodTrapLimit=0` before, in two runs on a busy machine, and dropped it for p99s of 59 and 1,552 ms. And I had taken the slow reads as
proof that the time was not the database's, when a lane that is opening a connection delays reads as well.
