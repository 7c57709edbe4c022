# The whole job on one machine

## The question
[At full size](the-month-end-at-full-size.md), neither the three migrations together nor a move of many links reached contract. Do they on one machine, now that [links share their server's lanes](bugs/many-links-overloaded-one-server.md)?

**Both reached contract, and no check found a violation. Both failed requests on the way.**

## The method
A local fleet with two routers and two agents, the example's plans and two applications, and `bin/bench fill` and `drive --contract`. The employees' keys follow Zipf's law. Every process, the load's too, shared five cores of a busy machine.
Each step was given to all migrations at once: `start`, `cutover`, `rollback`, `cutover`, `verify`, `approve` and `contract`. Each exited 0 at its first try.

| One run each | A split, a rebuild and an extraction | An extraction alone |
|---|---|---|
| Shards | 4 | 16, to one |
| Records | 60,000 employees and 20,000 leave requests | 40,000 leave requests |
| Writes a second, with as many reads | 200 and 40, beside 5 searches | 60, through the service route and the port |
| From `start` until contracted | 275 s | 103 s |
| Checked | 148,629 requests and 1,444 searches | 16,824 requests |
| Failed until verified | 11,431 requests and 194 searches | 24 |
| Failed in the handoffs | 17 | 130 |
| Failed from then on | 0 | 0 |

## What is still wrong
Nearly all of the first run's failures fell in 30 s, from 16 s after the three starts. For half of that no request of the employees' was answered in time. It ended by itself, shortly before the split was verified, and a second run did the same. A third failed fewer.
The clients got 503 `unavailable` and 504. The fleet's Java processes alone took about 2.7 of the five cores.

The cause was not traced. In the second run OpenSearch left calls unanswered for 10 s. In the third, an agent's threads showed 14 streams of the copy and 9 rounds waiting for it, with 75 searches behind them.
Writes wait for both layouts in a rebuild, so our guess is that the copies begin with too many streams for a cluster that is short of processors. That would not explain the failed reads.

## What failed on the way
A first try shared its five cores with a test suite and its second OpenSearch. The index was suspended again and again, and the rebuild was not verified in eight minutes. The other two contracted, and all 446,281 requests passed the check.

## A later look at the outage
One more run had the split and the rebuild alone, on five cores that other fleets also used, with a thread dump of an agent and a look at one shard's sessions every 12 s. It failed 23,045 requests in about a minute after the starts, and then none in the handoffs.
It showed the same collapse during its warm-up, with no migration at all. So the migrations only bring the load, and the guess about the copy's streams does not explain the reads.

In the outage the shard had at most one statement running, and the agent's lanes were idle or waiting for OpenSearch. The agent's one event loop was busy in both dumps that fell in it, once reading a JSON body. So calls were coming by HTTP, and not on the channel.
Read from the code, the circle is this. A starved loop misses a ping of 300 ms, so the router doubts the channel and falls back on HTTP, which costs the loop more. Reads that time out are sent again. The router's `Gate` sheds only a queue that is being served, and here nearly nothing is served in time. It ended by itself both times.

No fix was tried: the machine could not give a steady run to judge one by. The first things to try are a `Gate` that counts calls which time out, and keeping a doubted channel when HTTP is just as silent.

[An index on many shards](an-index-on-many-shards.md) has the same job on 64.
