# Handing over a server

## Problem
[The trial](many-links-trial.md) left handoffs of 64 links at 0.4 to 1.6 s of waiting, and its waves made the command twice as slow. A trace of 8 links on four busy cores showed why. In one rollback the new server's gate was
taken eight times, after seven tries that timed out, and each turn sent every session of the port through `enter` again. Contract did the same. Three costs also grew faster than the links:

- A second cutover sent each old shard's type numbers for every link, as 72 upserts that waited for each other's rows.
- A rollback warmed eight sessions in each old shard, and held them all meanwhile, so the landings had to log in.
- A session entered the open store again and again for most of a second. It can only have lacked its link's pass.

**The floor.** While a link is closed its agent closes, drains, reads the old store's basis, shows it to the new one, asks for advisory locks and opens: six round trips and two flushes, or about 15 ms on one machine.
A session of the port then reads its state from the server that it leaves (about 20 ms of processor), enters the other (3 to 7) and commits there for the first time. So about 50 ms, if all 64 have a core.

## Options
| | |
|---|---|
| Waves of a few links | The trial's. Each wave takes the gate, so a session that is turned away meets the next wave. |
| One thread takes all links through each phase | A barrier after every phase, each with a time limit, or one hung old shard keeps the others closed. It would have been a second `LinkSteps`. |
| A fence for the whole server | One write for all, but a canary and a readmit need them by link, and the model would have changed. |
| **Each link keeps its steps, and their calls to a server meet** | Chosen. |

A shared transaction ends as its links' steps would one after the other, so the model and the simulator stand as they are. The functions take epochs by slice, and those for one link call them.

**Who waits for whom.** A close and contract's hold stop all of a server's writers, so they wait for every link that has said it is preparing. That wait costs no client anything. An opening waits for nobody, since its slices are closed:
the links that come during one share the next. A refusal may be for one link's sake, so each then tries alone, which is also how 0.6's functions are served.

A look's `SharedCall` does not fit. It knows of nobody who has yet to come, and it gives up on a slow call, where a step's call holds locks.

## Warming
| One session of the port, ms of processor | Its first write | Later ones |
|---|---|---|
| As it was | 27, 32 | 4 |
| After `warm()` in the spare | 13 | 4 |

The rest is the trigger function, which only a statement on the table compiles. A rehearsal that writes and rolls back would fire the user's triggers, and a seal's slot does not roll back.
A JVM's first landing took 28 ms to build its codecs, in the router and again in the agent. They are now built as the node starts.

**Why sealed transactions waited for their landings.** We found three causes. The trial had suspected virtual threads, which we did not measure.

1. During a rollback's preparation the warming held the old shard's sessions. Our first mend held the warm ones only until the pool had lent a cold one, which meant for a whole login: 300 ms when 64 shards log in at once.
   Requests waited 620 to 860 ms *before* anything was closed. Now an old store warms only the sessions that it has, which the landings have sized.
2. The first landing of a session and of a process are cold, as above.
3. Under load most of their time went inside the new server, and not into landings: see [a seal without pg_locks](a-seal-without-pg-locks.md).

## Figures
`bin/bench links` on 32 quiet cores, with statements of over 1 ms logged, **one run**. It has [one owner](one-owner-for-a-server.md) and the joint steps, and our first mend of the warming. No request failed.

| 64 links, 100 writes a second | Longest wait, ms: routed; by the port | The command, s |
|---|---|---|
| Cutover; the second | 394; 886, and 141; 199 | 4.0; 2.5 |
| Rollback | 622; 860 | 3.9 |
| Contract | 282; 295 | 15.0 |

Contract's hold lasted 265 ms, of which the step for all 64 links took 13. Its command then spent 13 s clearing the old shards one after the other, so that now goes eight at a time.

With everything above, on `293fa6ec` and with the same tracing, two runs each. In the first the host took processors away for long stretches. **The targets for waits, and for 1,000 writes a second, are missed.**

| 64 links | 100 writes a second | 1,000 |
|---|---|---|
| Longest wait, ms: cutover; rollback; contract | 636, 944; 240, 196; 328, 184 | By the port, 75 s and 12 s. Routed, 21 s and 3.1 s. |
| The slowest handoff's command; contract's, s | 4.4, 4.5; 4.7, 4.5 | 26, 6.1; 5.4, 7.0 |
| Failed requests | 0, 0 | 6,583, 0 |

The port's figure at 1,000 is mostly the backlog of the one session that has the hottest key.

## What stands in the way
- The links are closed for 20 ms in a rollback and 50 to 170 in a cutover, at the median. The first cutover's worst waits come after that: the slowest sessions take 320 to 490 ms to find the new store, and a first landing 190 to 490.
  The servers' statements account for little of it, so the routers and the one agent are next to be profiled.
- A rollback's and a contract's worst waits come as the 64 links prepare at once, before anything is closed or held.
- In a rollback each link asks the new server for its advisory locks and its loads by itself.
- A session that leaves a server asks it which routines it may have run. That query is planned each time, for about 20 ms, and in a rollback all sessions ask one server.
- Contract's hold lasts until the slowest old shard has renamed its tables. On one machine they share its processors.
- A reshard that makes a store wider has an agent for each old shard, so each new server's gate is still taken once by each of those.
