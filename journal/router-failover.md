# Leaving a failed agent without guessing about writes

**Problem.** A router must move to another agent with every controller down, and may resend a write only if it is certain not to have been applied.

**Design.** Every attempt ends as answered, not taken (no connection, or an HTTP refusal) or lost. A lost write is a 504; anything else may be tried again.

A dead agent refuses connections, which is easy. A paused one keeps them open. These options were weighed; only the last was built:

| Option | Fault |
|---|---|
| A short timeout on each call | A write that waits for a lock or a handoff is slow too, and cutting it off turns a success into a 504. |
| Avoid the agent for a while, then use it again | Each time that ends, real writes go to the paused agent and become 504s. |
| Constant heartbeats | 300 routers would keep every connection open and busy, though most are idle. |
| Probe `/livez` when a reply is 300 ms late, and avoid the agent until a probe is answered | Each of a router's two event loops finds out by itself. A false alarm only sends traffic to the second agent, which is safe. |

On a real fleet, with the first agent under SIGSTOP, the first read on each loop took 0.62 to 0.64 s, and the write after them 18 ms. With that
agent and all three controllers killed, the next writes took 15 ms. Writes that reach a paused agent in the first 0.6 s wait for it, up to 8 s.

A call that is given up is not reset, because an HTTP/2 server closes a connection that sends many resets, and every write on it would be lost.

Since [the channel](cost-of-the-nodes.md), a probe also pings that, and anything heard from the agent meanwhile counts as its answer: on a starved machine a late `/livez`
could put an agent out of use that was answering calls. Either connection can die alone, so a channel that leaves its ping unanswered gets no calls and is replaced.

## Learned routes

A rejection's newer routes are used until the next routing table, which replaces them even if it is older for that slice. Keeping the higher
epoch would save a rejection, but a router that slept through a release and a new adoption under the same name could then keep an epoch that
the new dataset never reaches. Learned routes are never confirmed, since they cover one shard only.
