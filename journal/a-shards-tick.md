# One call for each tick of a shard
At Quillmark's shape a shard gets a few hundred requests a second, so nearly each one made a call of its own. [The trial](peak-trial.md) found that a call is dear and a record in it cheap.

## Where a call's time goes
A session's CPU time on a mirrored dataset, with sixteen sessions taking turns so that caches are cold, as they are with 64 servers on a machine. One run, on a busy host.

| µs | | µs | |
|---|---|---|---|
| `SELECT 1` | 117 | `serve`, with one write | 1,794 |
| A lone read | 511 | A write and a read | 1,981 |
| A lone write | 1,424 | Four of each | 2,767 |
| Both, one behind the other in a pipeline | 1,680 | Eight of each | 3,401 |

So a call costs about 1.8 ms, and each further write with its read 0.2. A plain `UPDATE` costs 0.4. We took `serve` apart to find the 1.7 ms of another run, and found no large piece:
an empty function 265 µs, deciding and JSON 215, looking the record up 140, storing it 430, the mirror 430, and the settings, fence, locks and version together 220. Leaving out any one of those last changed nothing that we could measure.
The code's first touch in a transaction is what costs. So the lever is fewer calls, and not a leaner one.

**Roofline.** 64 shards at 110 calls a second are 7,000 calls. At 6,250 writes and as many reads a second, that is under two requests in a call. Only a longer tick, or fewer shards on a machine, makes calls rarer.

## What we built
- **Reads go in the writes' call**, before the writes, so they show only what was committed. A read with a condition, and any read in a move, goes by itself as before.
- **A read never depends on that call.** If it fails, or is 25 ms late, the read is sent again alone, and the first reply counts. A failure that a read may have caused has the writes sent again without it.
- **The tick** is 1.2 ms for each of an agent's shards that has a request at that moment, from three shards on, and 8 ms at most. A small fleet has none, and an idle shard's request starts at once.
- **While there is a tick, a shard has one call at a time**, unless that hangs for 100 ms. After a step every session plans for 30 to 60 ms, and a second call would only have a second session do so too. This part was not timed by itself.
- **A group hands over its index documents**, as a lone write does. Otherwise each group would have cost a courier two more calls. This was not timed either.

## Each change's own gain
One fleet on 32 quiet cores: 64 shards, 4 agents, mirrored, at 6,250 writes a second. The changes were switched within one run, for 3 s each and twice over (`a-shards-tick-switches.patch`, which applies to `a6c13760`).

| | PostgreSQL's cores | Agents' | Write median, ms | p99 |
|---|---|---|---|---|
| Folding only | 11.9, 11.1 | 4.4, 4.4 | 5.6, 4.5 | 26, 12 |
| Reads along | 10.9, 11.2 | 4.2, 4.4 | 5.2, 4.8 | 14, 13 |
| Also a tick of 4 ms | 10.4, 10.1 | 4.1, 4.0 | 6.5, 5.7 | 14, 13 |
| Also a tick of 8 ms | 9.4, 9.5 | 3.7, 3.7 | 8.8, 8.4 | 17, 16 |
| **As built** | 14.0 with a stall, **9.1** | 3.3, **3.6** | 11.7, 8.5 | 780, 16 |
| Also one session for all of a shard's writes | 9.0, 9.0 | 3.6, 3.7 | 8.3, 8.2 | 16, 16 |
| And for its reads | 9.0, 9.0 | 3.7, 3.6 | 8.2, 8.1 | 15, 15 |
| And lone requests through `serve` too | 9.9, 9.9 | 3.7, 3.8 | 8.5, 8.4 | 16, 15 |

Routers took 2.3 cores and the load 2.3 throughout. So a write and a read now cost about 2.8 ms in all, against 3.2, for 4 ms on the median. We did not trace the one stall, which may have been the host's.
At 12,500 a second, PostgreSQL took 13.9 cores at a p99 of 37 and 56 ms, and a write and a read 1.9 ms. A tick of 12 ms then took 12.1 at a p99 of 30, in one turn.

`peak --rate 12500 --insist --records 450000`, in one run: **no request failed**, where 0.6 failed 5,629. It was verified in 30 s at a p99 of 354 ms, and the longest wait was 2.0 s, at cutover. So it does not hold 20 ms.

## Wrong guesses, and what is left
- We expected the reads to save most. By themselves they save next to nothing: without a tick, a read seldom meets a write. And a write with one read costs what the two cost apart.
- We expected one warm session to matter, since a pool lends each thread the session that it had last. It gained 1%, so the patch stays out.
- The trial sent lone requests through its group function too. That costs a tenth more.
- At 12,500 the machine is three quarters busy before the copy begins, so any step queues. A tick that grows past 8 ms once calls are slow anyway is the next thing to try.
