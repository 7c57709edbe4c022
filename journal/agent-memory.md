# An agent under the flood of many routers

**Problem.** Each router bounds what it has in flight, and each agent bounded what waited for a shard. Both had been tried with one router.

**Method.** A local fleet of 24 routers, 2 agents and 8 shards. A script kept a number of connections busy, spread over the routers, with
records of 4 MB that hold one Cyrillic letter and many quotes, and paused 0.1 s after a 503. Other work kept the machine's load between
90 and 290 on 32 cores, so the times are far worse than a quiet machine's, and the runs are not an alternating comparison.

Before the change, 96 connections writing for 8 s were survived, which misled: they crowded each other out of the routers, so few bodies
arrived whole. **With 48, both agents ran out of heap within 12 s.** An agent read and parsed a whole body before asking whether there was room,
and then counted it twice, where by our estimate from the code there are about eight copies: the wire, a wide Java string, the driver's array
literal, and the same again for the reply. Replies that waited for a router were not counted at all.

`Payloads` now counts large bodies by their declared length before reading them, and large replies until they are written. Two runs:

| Flood | Served | 503 | 504 | Slowest 503 |
|---|---|---|---|---|
| 48 connections, `PUT`, 12 s | 20, 42 | 365, 631 | 1, 0 | 3.9, 3.3 s |
| 96, `GET`, 8 s | 72, 99 | 224, 283 | 0, 0 | 5.9, 5.9 s |
| 240, a small `PATCH` of a large record, 8 s | 186, 253 | 172, 64 | 198, 327 | 7.1, 7.8 s |
| 96, pages, 8 s | 0, 229 | 215, 25 | 0, 0 | 8.0, 5.2 s |

No node died, and the agents' count came back to zero. Peak resident memory was 829 MB in an agent and 258 MB in a router: it is the heaps
that are within 512 and 128 MB. Between the runs, a router stopped fetching a second page just to learn whether there was one.
`LimitsIT.anAgentShedsTheFloodOfManyRouters` runs the old agent out of heap.

- **The declared length** is charged at once, though [a router does not do that](router-memory.md) for its clients. An agent's callers are our
  own, and bodies that are charged as they arrive crowd each other out half way. A paused router would keep its room, so a transfer gets 10 s.
- **A router used to retry `overloaded` for 5 s**, sending the body again each time. It now passes it on.
- **Small requests are not counted here**, so a flood of large records does not shed them.

**The patches.** Their replies come from the shards faster than the routers take them, and an applied write whose reply is dropped
must be a 504. A large reply is first refused by the shard, which undoes the write, and then runs again in a turn (`ReplyLimit`). That turn is now
given only while the agent has room for four such replies, so the shedding comes before the write. The flood was not run again. A router still
cannot know the size ahead; for that, the first refusal would have to go back to it.
