# What each kind of lost machine costs
One machine cannot say: a killed process there closes its sockets, and the load is a tenth. So six faults went into [the fourth run at full size](where-the-time-goes.md), at `e5c67065`.
Both migrations were cut over, with 25,000 writes and as many reads a second on the employees, and 250 of each on the leave requests. Each fault was tried once. No history had a violation.

| Fault | Failed for employees | Failed for leave | |
|---|---|---|---|
| A shard's agent is killed, and started 10 s later | 50 writes of that shard, with 504 | 0 | The longest wait was 0.5 s. |
| Another is paused for 10 s | 139 writes of that shard, with 504 | 0 | Over 2 s, as each router sent it its next write |
| A machine of 15 routers loses power | 1,596 in flight, and 1,812 that found nobody listening | 3 | |
| Those routers start into their load | **1,761**, with 503 `unavailable` | 0 | In their first seconds |
| The controllers' leader is killed | 0 | 0 | |
| A shard's machine falls silent, and its synchronous standby is promoted 2.5 s later | 159 writes of that shard, with 504 | **11**, of other links | It served about 2 s after the promotion. |
| The leave server's agent is killed | 0 | **1,130**, over 10 s | Its successor began cold, on a shard's machine. |

[The fifth run](where-the-time-goes.md), at `5146181f2` and on busier hosts, had the same six faults. It had no violation either.

| Fault | Failed for employees | Failed for leave |
|---|---|---|
| An agent is killed; one is paused | 34; 159 | 0 |
| Routers lose power | 1,644 in flight, and 1,733 that found nobody listening | 3 |
| They start into their load | 0 | 0 |
| The leader is killed | 0 | 0 |
| A shard falls silent, and its standby is promoted | 165 with 504, and **760** with 503, until about 3 s after the promotion | **20** |
| The leave server's agent is killed | 0 | **309**, and 73 more when it came back |

[The sixth](where-the-time-goes.md#run-6-the-releases-commit), at `8489ecc1`, had them again, and no violation. From the third fault on, up to 25 leave requests failed every 4 s for want of a pooled connection, with or without a fault.

| Fault | Failed for employees | Failed for leave |
|---|---|---|
| An agent is killed; one is paused | 61; 202 | 0 |
| Routers lose power, and start into their load | 1,708 in flight, and 1,547 that found nobody listening | Cannot be told from the rest |
| The leader is killed | 0 | The same |
| A shard falls silent, and its standby is promoted | 179 with 504, all sent before the promotion. It served about 2 s after that. | The same |
| The leave server's agent is killed | 0 | 44 in 12 s, and 2 when it took its links back |

## Writes that were sent to a dead or paused agent
A router cannot know that an agent has stopped until it has sent it something. With 300 routers, each has about one write a second for a shard, so nearly every one of the 139 was some router's first.
To save them a write would need an identity that the shard remembers, so that it could be sent again. That is a further row for each call on the hottest path, and we did not build it. They get 504, which says what is true.

## A router that starts into its load
The fleet's own cold start failed in the same way: 100 to 454 requests in each run. We had put that down to cold code.

By the code, a router connects when a request first needs an agent, and gives that 600 ms. With 64 agents, that is 128 handshakes at once, on half a processor, in cold code. All are late together, so each agent is taken for down,
and the router goes on to shake hands with its deputies. We did not trace a router to confirm this.

| Option | |
|---|---|
| Give a connection more time | A dead machine would then cost every router that time. |
| Listen only once connected | A router must listen before it joins the roll, or a port that is taken would leave a router there that blocks contract. |
| **Connect ahead, four agents at a time, and keep early requests until then** | Taken. `/readyz` passes only afterwards, so a balancer sends nothing sooner. Later routes bring their new agents in the same way. |

A silent agent holds the start up for 600 ms. Deputies are not connected ahead: that would be four times the connections, for a wait of 0.5 s at a failure. In the next run neither the cold start nor the restart failed a request.
