# What a move is divided into
## Problem
Orders, routes, reports, gates and the throttle all had one entry for each shard. A move has two sets of shards, and a record's two homes
are a pair of them. Something had to be the unit of fencing, of work and of reporting.

## Options
None of these was built twice; they were weighed on paper.

| | Option | For | Against |
|---|---|---|---|
| 1 | Keep the old shard as the unit, with its 16 slices spread over every new shard | The router and the numbering never change | A restart of one new server closes every slice of every old shard, and with two down nothing is served |
| 2 | Keep the old shard as the unit of work, with 16 × M slices | Failures stay local | Intents, facts and readmits would each need a second level |
| 3 | Make the pair, a *link*, the unit, with 16 slices. **Chosen.** | The state machine, the gates, canaries and the worker take a link for a shard. A link's boot is its two servers' boots, so the readmit rule carries over. | The numbering changes at the start and the end. Each link scans its old shard's keys. |

Where both stores take a remainder of one number, only shards that agree modulo the greatest common divisor share records. So 64 to 1 and
64 to 64 are 64 links, 4 to 8 is 8, and 3 to 5 is 15. 64 to 100 would be 1,600, and is refused.

## What the changing numbering cost
- Reports, list requests and cursors name the epoch of their numbering.
- Reads and writes do not. Every slice has one epoch at those two moments, so the agent places the key by its own numbering and the store
  checks only the epoch.
- An agent must not serve an epoch past its own orders. It could otherwise acknowledge a write to a store whose mirror it has never heard
  of. The model later showed that the same rule keeps lists right at contract.
- The end of a move renumbers first and drops afterwards. In the other order, a survivor that restarted while the loser was out of reach
  would have waited for it.

## Lists
A canary splits a link's slices between the stores, and only PostgreSQL knows how keys sort, so Java cannot merge two pages. But whatever
has landed in the old store is settled, and it lacks nothing that was acknowledged. So it serves every list until contract, as a mirror too.
