# One brief routing table for each step

**Problem.** With 300 routers [a confirmation took 640 ms](at-full-size.md). Each batch of shards' reports made a new routing table, which every router fetched, parsed and saved,
though only the last can be confirmed. With 64 shards a table had 1,024 routes, nearly all equal to their neighbours.

| Option | |
|---|---|
| Send differences | The controller would need each router's earlier table. Not built. |
| Publish nothing until every shard has reported | One shard that is down would hold back takeovers and revocations. Not built. |
| **Give a shard's route once if its slices share it** | Chosen. A router asks for that form, so the last release's still get the whole. |
| **Hold a watch for the rest of the step, for 1 ms for each router** | Chosen. A small fleet hardly waits. Meanwhile a router learns from each shard's rejection, which costs one retry for each shard. |

Before both, `bin/bench control --shards 64 --routers 300 --agents 8 --pause 1` gave a median of 276 ms and a worst of 545, in one run on 7 cores of a busy machine.
