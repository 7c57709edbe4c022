# What a request costs a router and an agent

**Problem.** At 4,000 requests a second the two took about 610 µs of CPU time for each, more than PostgreSQL did. The aim was 230.

## Where the time went
`perf` with Java's symbols, and each thread's time and context switches, at 3,000 requests a second on four cores of a shared machine. Of 475 µs,
the router's loops had 232, the agent's loop 123 and its lanes 90. Only a quarter was in the kernel, so my guess of system calls was wrong at first.
No method had 5%, but the HTTP/2 call and its JSON were nearly half of the router's time and most of the agent's loop. A thread that wakes for one
request seems to run it all from cold caches, so the amount of code matters, and then the number of wake-ups.

## First design: less code for each request
- **A channel.** A router upgrades one HTTP/1.1 connection to each agent, and sends small reads and writes on it as binary frames. The record is copied, not escaped.
- **No routes in the router**, no WebSocket handler, and one timer for all deadlines of one length.
- **One lane is woken** for requests that come together.

HTTP stays for large bodies, lists, searches and tickets, and serves while no channel is open. So no call waits for a handshake, "not taken" is still
decided where it was, an agent still refuses a large body by its declared length, and the routers of the last release work with new agents.

| Not built | Because |
|---|---|
| A long-lived HTTP/2 stream, or a WebSocket | Each keeps a layer of framing, flow control or masking under ours. |
| Everything on the channel | A 4 MB body would need flow control of our own, and would hold up small requests. Long replies cannot be foreseen, so they go in pieces of 64 KiB. |
| Vert.x's socket in place of Netty's | It closes only once all is written, so a paused router would keep its replies' room for good. |
| Lanes that write to the socket themselves | It would save one wake-up, and TLS would need a second path. |
| Replacing a channel after 300 ms of silence | A stalled shard would cause a handshake a second from every router. It is pinged instead. |

## Second design: fewer wake-ups
The first design left about 440 µs. These are `bin/bench cost --only nodes` with the variants of `035f14b0`, four fleets at once on 8 cores each of a machine that ran nothing else.
Its host was busy, and runs differ by up to 30%. One round gave no figures in time. Each figure is one run.

| | Router and agents, µs | PostgreSQL, µs | Median read; write, ms |
|---|---|---|---|
| The first design | 433, 457 | 480, 503 | 2.2, 1.6; 4.4, 3.1 |
| Without the [compiler flags](first-second.md), as are all below | 374, 396 | 472, 525 | 1.9, 1.5; 3.9, 3.1 |
| A running group has the store for 2 ms, as in all below | 339, 345 | 308, 310 | 2.0, 1.6; 5.3, 4.5 |
| With native epoll | 329, 337, 279 | 314, 323, 276 | 1.7, 1.3, 0.9; 4.6, 4.0, 2.8 |
| With huge pages and two options of Vert.x and Netty | 318, 308, 270 | 324, 306, 296 | 1.6, 1.2, 1.0; 4.7, 3.6, 3.0 |
| The router holds frames for 1 ms | 319, 273, 264 | 305, 285, 265 | 2.4, 2.0, 1.8; 5.4, 4.3, 3.7 |
| Groups start 1.5 ms apart | 304, 282 | 255, 246 | 3.1, 2.7; 5.4, 4.7 |
| **That, with one loop in the router** | 260, 231, 199 | 271, 229, 193 | 2.9, 2.6, 2.2; 5.1, 4.2, 3.5 |

The last was chosen. **It costs a busy shard's median request about 1 ms**, leaves the p99 about where it was, and halves PostgreSQL's time too. Holding frames in the router would delay
every request again, for a smaller gain, and epoll's gain is within the noise.

A fixed gap would hold a few clients that each await their reply to one request in 1.5 ms. So a lane waits only until as many requests are back as were about when the
last group ended. A lone client never waits. That rule is tested, but its effect on such clients has not been timed.

A router has one loop where Java sees fewer than four cores, as in a local fleet, and so uses one core at most there. Its highest rate has not been measured.

## The compiler flags
The variants of `d499f95c`, with the chosen rule and three fleets at once. After the measurement a split starts under the same load, with 20,000 records. "Slow" counts requests
of 20 ms or more from then until 3 s after the command returned. The first round gave no figures in time, and those marked * are of one round on a busy host.

| | Router and agents, µs | Slow | Longest, ms |
|---|---|---|---|
| The flags in both | 271, 256, 266 | 299, 406, 334 | 53, 91, 67 |
| **In the agent only. Chosen.** | 271*, 231, 229 | 405*, 335, 641 | 73*, 70, 117 |
| In neither | 252*, 230, 226 | 2,249*, 302, 688 | 345*, 78, 87 |
| In neither, with two loops | 300* | 1,343* | 207* |
| In neither, with huge pages in both | 200, 212 | 608, 523 | 75, 100 |
| In neither, with a trained AOT cache for each node | 240, 205, 214 | 763, 1,023, 1,132 | 218, 226, 207 |

The flags now cost a router a fifth, and buy little, since its path no longer shares Jackson or HTTP/2 with anything rare. In an agent the copy shares the driver with
the lanes, so it keeps them. It also gets huge pages, which saved it about 15 µs; a router does not, because hundreds may share a machine's memory. **That
combination was not timed on a quiet machine.** On four cores of a shared one, at a load of 55, one run with the optimising compiler gave 261.

The trained cache had the longest stalls. Its training run was stopped at about the time of `start`, so it may have seen little of the migration, and this is no verdict on a
better one. It would also need a fleet to be run in every build.

## What is left
At about 100 µs a router is 40% kernel: a read and a write on each side, and its wake-ups. The rest is mostly Vert.x's HTTP server and the chain of futures. An agent's lanes are 40% kernel,
and the rest is mostly the driver. 120 µs would need a router on bare Netty, and an agent that talks to PostgreSQL from its loop.
