# Where a move's slow writes fall

## Problem
`bin/bench move` had a write p99 of 163 to 190 ms until verified, where the last release had 19.6. That one took 68 s and this one 14 to 24, so one stall of a few
hundred milliseconds, which used to be under 1% of the writes, now sets the p99. In one run on a quiet machine it was 328 ms, with a median of 12.9: every write from 1.3 to 1.8 s after
`start` was slow. 2,172 writes took over 20 ms before the first chunk, and 4,630 during the copy.

## The trace
Two runs on 8 shared cores, at a load of 60 to 160, of 700,000 and 200,000 rows. Each quarter of a second had its slow writes beside the CPU time of every thread. The first also had
the servers' statements over 12 ms; the second had the routers' retries and a flight recording of the agent. They rank causes, and their times are too long.

| When | What | Done |
|---|---|---|
| The orders for the move arrive | The longest wait of the first run, 550 ms; 261 in the second. Reads waited too, and the old server was half idle. The first request opened the link, on the agent's event loop, and held the orders' own thread up for 127 ms. | The link is opened before the orders are published to requests. |
| The next 4 s | The optimising compilers took up to 2.5 cores: 1.1 in the routers, and as much in the controllers. | A local fleet on under 16 cores gives its controllers none. That is no gain where controllers have machines of their own. |
| The attach | The courier's first `take` ran on a session that had not been warmed, for 48 ms. | Two sessions are warmed. |
| The copy | The mirror alone had a median of over 8 ms. The throttle then takes 20 ms for out of reach, and lets the median rise by a quarter. | Nothing |

The three changes were not timed one by one.

## Wrong guesses
I took the stall for routers that had their routes before the agent had its orders, and backed off. No write was retried. Nor was it a lock: it came a second before the step that takes one.

## Not built
A round is a take, a landing and a clear, one after another, and a write waits for half a round and then its own.

- A clear beside the next take would have that take send the same records again.
- A group of writes that brings its own parcels would need neither, as [a lone write](a-writes-own-parcel.md) does not. That is the likeliest way to a median under 8 ms. It needs a landing of own parcels as a set, and the model and the simulator's stores with it.
