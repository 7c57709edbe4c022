# Who takes a shard over, and when

## Problem
Any agent may serve any shard, because the fences are in the store. So a takeover is only a choice of who tries next. Silence was already
handled. An agent that reports but cannot reach its shard was not: it kept the shard, and no step ran there, not even a rollback.

## Options
Only the last was built.

| Option | Fault |
|---|---|
| Rank an agent last when it reports the shard as unreachable | A shard that is down would go round all the agents, with a log entry and new orders at each turn. |
| Every agent probes every shard | Connections grow as agents times shards, though nearly always nothing is wrong. |
| While the owner cannot reach it, the next three try. It moves once one has reached it for 2 s. | The steps wait those 2 s, and the owner's own timeouts. |

The 2 s are there because a deputy may be the first to see a server that comes back. An agent that lost a shard keeps trying it, and gets it back.

The rules' own tests passed, and the first scenario with a real agent that had no password still failed: `start` was refused, because
inspections went to the first live agent, whatever it could reach. They now go last to those that are cut off.

## Measured
A local fleet of two shards, two agents and one router, with a verified split. Each shard had four writers, each pausing 20 ms between writes.
The figure is the longest time without an acknowledged write on the hit shard. The machine's 32 cores were shared, at a load of 120 to 210.

| Fault | Hit shard | Other shard | Failed writes |
|---|---|---|---|
| `SIGKILL` of its agent | 0.11, 0.07, 0.07 s | 0.07 s at most | Four 504s each time |
| `SIGSTOP` of its agent | 8.06, 8.02, 8.04 s | 0.06 s at most | Four 504s each time |
| `SIGKILL` of the leader, once | 0.04 s | 0.03 s | None |

The pause is the surprise. The router leaves a paused agent after 0.6 s ([router-failover.md](router-failover.md)), but all four writers had a
write in it by then, and such a write may not be sent again. It waits out its 8 s. A machine that loses power should look the same. Giving up
sooner would free those callers, and turn every pause of a second or two into 504s. That trade has not been measured, and the limit stands.

## A shard's failover
An agent follows a URL with several hosts by the driver's `targetServerType=primary`, and a promoted standby is a new run like any restart, so
the readmit needed no change. Two things did:
- The driver looks for the whole list of hosts as one name in the password file, so the agent looks each host up itself.
- A chunk or a validation may rightly take hours, so no timeout suits it. The looks have one, and when they find another run of the server or
  10 s of silence they break the shard's other connections.

`readdress` is refused while the old server answers, because two primaries would each take some of the writes.
