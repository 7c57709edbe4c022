# Finding a promoted standby

**Problem.** A standby served 9 s after its promotion where its primary had [lost power](the-month-end-at-full-size.md), and 20 s after where that was [paused](silent-agents-and-primaries.md). The target is 5 s.

**The limit** is a login, a look, the controllers' readmit and its step: a few tenths of a second.

## Three causes
1. **The driver tries hosts one after another,** and waits for each. A paused host takes the connection, so the login's whole time went on it.
2. **The driver remembers for 10 s that a host was a standby,** and passes over it. Our own search for a successor, just before the promotion, taught it that. This is from reading the driver, and fits the 9 s; it was not shown by itself.
3. **The first look at a new run logs in once more,** to learn the server's time zone, with 30 s for each host. The readmit waits for that look.

| Option | |
|---|---|
| `hostRecheckSeconds=0` | Ends the second cause only. Each login would still wait 2 s for a host with no power. |
| Remember the last good host | It could hold an agent to a former primary. |
| Short timeouts for every login | A busy server would fail them. |
| **Give each host 1 s, and then try the others beside it, again every 250 ms** | Chosen, as `PrimarySearch`. The port already did so. A host that has been silent gets no head start until it lets someone in. |

The scout now runs one search at a time, in place of four impatient logins.

## Measured
Two shards in a split, with a synchronous standby and the tests' usual load, on four busy cores. The primary gets `SIGSTOP`, and its standby is promoted 2 s later. The time is from then until a routed write is acknowledged. One run each.

| | The primary alone | With the agent that works on it |
|---|---|---|
| The pools search, the look does not | 30.4 s, 30.5 s | 30.7 s |
| Both search | **0.5 s** | **0.8 s** |

The earlier code was not run in this way. Neither was a loss of power on separate machines, nor the port's sessions, which follow the readmit after 1 s of silence and a login.

**Wrong guess.** We took the first two causes for all. The agents did find the standby 0.2 s after its promotion, and a dump of their threads showed the third.

## Beside it
- A router that had just started refused requests with `not_ready` until it had joined. It now keeps them through its first try, for 5 s at most. Routers that are cold and share a machine can still be too slow for their whole load.
- A controller that is set to be patient gave a vote 3 s, which is Ratis's default for a call, where 5 were meant. That has no test.
- **Not mended:** an agent that loses power costs each router's thread the writes that it sends before it has waited 20 ms. With 600 threads, most of them idle, that is more than were in flight. Only an id that the store remembers,
  or a ping before each write, would save them, and [both cost every write](silent-agents-and-primaries.md).
