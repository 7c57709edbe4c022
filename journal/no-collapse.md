# Serving on when the agents are short of cores

**Problem.** In [the trial of the peak](peak-trial.md), a fleet at twice its capacity served a tenth of it. [At full size](the-month-end-at-full-size.md) a hot record's shard stayed down for minutes, with two agents waiting for each other's lock.

**The limit** is the capacity itself: a request that is refused or waits costs an agent almost nothing, unless it is sent again or sent a dearer way.

## Showing it
`bin/bench overload` had never collapsed. With 15,000 connections its router's memory fills within a second, and `Gate` then sheds. With 4 shards and 8,000 connections, 0.6 still served 103% and 108%.
The collapse needs a queue that stands in the agents and fits in the router: `--shards 12 --connections 4000`.

## What changed
| | |
|---|---|
| A late channel is kept until HTTP answers while it does not, or for 8 s | A starved agent is late on both. Leaving the channel sent every call by HTTP, at several times the cost, which kept it late. The 8 s are for both connections dying together. |
| `shard_busy` keeps a request with its agent | Any 503 after 200 ms used to send it to the next. If the shard has answered nothing for a second, `Admission` says so in the detail, and the agent is passed over as before. A code of its own for that made a lone write behind a row's lock look like an outage. |

**`Gate` is as it was.** The trial shed any queue that stood at 150 ms, which refused requests in cold starts and at capacity. We meant to shed sooner a queue that grows, but the queue here does not grow: the clients run out of connections,
and all that they send is served within about a second. An earlier limit would have failed requests that a slowdown of 3 s now only delays.

## Measured
Four cores of a busy machine, 12 shards and both agents on one of them, 4,000 connections, 15 s at each rate. One run each. The second row also has folded writes and one call for each tick of a shard, so **the gain is not this change's alone.**
In brackets is what was served within 1 s. No history had a violation.

| | Capacity | Refused at 0.8x | Served at 2x | At 5x | Seconds with late replies once the load fell |
|---|---|---|---|---|---|
| 0.6 | 2,106 | 0 | 39% (20%), with seconds of none | 98% (56%) | 2; 4 |
| Now | 3,319 | 0 | 96% (79%) | 128% (97%) | 2; 2 |

Three further spells at 2x, beside other work, served 188, 126 and 160% of a capacity of 2,683. Capacity is measured with 256 connections, and a longer queue makes larger groups, so these shares flatter. The best seconds served over twice "capacity".

## What is left
- **504s.** In the second row's spell at 2x, 2,356 writes got 504 within about a second. 0.6 had 57 and 76 a second. The three further spells had none, so it was not traced. The number is close to what six shards' lanes hold.
  Our guess is that one agent was silent for 0.6 s, and the other took its shards' writes into cold sessions that then needed over 8 s. A router could wait longer for an agent whose replies have lately been late.
- **The 504s of `AmendIT` and `SearchSuspensionIT`** are not explained. Freezing both agents of 0.6 for 0.3 to 1.3 s, 25 times each in a split and in a move, failed none of 19,500 requests.
- With 300 routers no `Gate` sees enough of one shard's requests to shed. There only an agent's limit of 4 s, and its limit for one record, bound the queue.

**Wrong guess.** Our first form doubted a channel only 300 ms after HTTP had answered. Calls that were sent meanwhile stayed on a dead channel, as `ChannelTest` showed.
