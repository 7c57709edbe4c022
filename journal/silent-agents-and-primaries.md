# Acting sooner on silence, where a wrong suspicion fails nothing

**Problem.** A router sent a paused agent writes for 0.6 s, and each became a 504: [243 in one rehearsal](rehearsing-at-eight-shards.md). By the code, a port session whose
landing went to that agent was ended by its server after 4 s, and nobody looked for a powerless primary's successor until calls timed out after 10 to 20 s.
Shorter timeouts were ruled out, since healthy processes on a busy machine freeze for seconds.

## A silent agent
| Option | |
|---|---|
| Send the write again, with an id that the store remembers | It alone would save every write. It changes a rule of the stores and costs every write. Not built. |
| Turn to the next agent after 20 ms | Each pause of a collector would move a shard's traffic to an agent with cold sessions. Not built. |
| Ping before each write on an idle link | With 300 routers most links are idle, so most writes would pay a round trip. Not built. |
| **After 20 ms of silence, keep new calls in the router until the agent is heard or believed down** | Chosen. An agent that cannot answer a ping could not have served them. |

Each event loop of each router still finds out by itself, and may spend a write on that. So with many routers that are nearly idle, the gain is small.

A landing cannot be sent twice, but any agent can have it decided. Deciding after 0.6 s would turn a short freeze into `40001`. So a small landing is left only after
4 s, when it used to fail anyway, and only if its agent is silent. The holder sends its server one Sync after 2 s, so that the session lives that long.

## A silent primary
An agent's `Scout` logs in when no connection has been handed out for 1.25 s. The port's `RunCheck` does so when a server has said nothing since the routes changed, and keeps a session waiting.
Both break connections only if that login finds another run of the server. The port also tries later hosts beside one that is silent. It does not remember the last good host,
which could hold it to a former primary.

## Measured
One run on a shared machine: one shard, one router, two agents, 50 routed writes a second and four sessions on the port. The fault is `SIGSTOP`. The earlier code was not run in this way;
by its 0.6 s, about 30 routed writes would have failed.

| Paused | Routed writes | The port |
|---|---|---|
| The agent, in a split | Two 504s. Writes resumed after 1.5 s. | Nothing failed |
| The agent, after a move's cutover | Two 504s. Writes resumed after 0.9 s. | Two `40001` after 4.5 s, and no session was lost |
| The primary, whose standby was then promoted | **Resumed 19.7 s after the promotion** | Four `08007`; resumed after 22.8 s |

**The last row is a miss.** Our reading is that a paused server's kernel takes the connection, and the driver, once TLS has timed out, tries the same host without it for the pool's 20 s.
The scout's own login has since been given 2 s for a reply. The pools' logins have not, since a slow server would fail them. A host with no power takes no connection, so it should not meet this; that was not measured.
