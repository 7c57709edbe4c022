# One owner for a server

## Problem
With an agent beside each of 64 old shards, each link had its own agent, and so its own pools, looks and resolver at the one new server. On separate machines that server had 790 to 1,959 sessions, and was 83% busy before the cutover.
[The trial](many-links-trial.md) had found the same on one machine, and [shared slots](a-servers-slots.md) had mended only the seal.

**The floor.** The port needs a session for each client, 64 in the benchmark. At 1,000 writes a second and 5 ms for a sealed commit, routed traffic needs about five more, and the copy and the looks a few. So about 80.

## What is shared, and what is not
| Option | |
|---|---|
| Keep an agent for each link, and shrink its pools | One courier's session and one look's for each are 128, before the port's. The looks stay 64 times as many. |
| Traffic by the old shard's agent, and only the background work by an owner | A write is acknowledged once the new server has it, so each agent that serves still needs sessions there. |
| One worker for the server, which takes its links in turn | An old shard that hangs would hold up the look and the step of every other. Each call would need a thread and a time limit, which is what a link's loops are. |
| **One agent for the server. Each link keeps its loops, and their calls to the server meet.** | Chosen. |

`SharedCall` is the whole mechanism: whoever asks while a call is under way shares the next. No answer is older than the asker's own would have been, so no gate and no rule had to change, and the model did not. It serves the look, the
question about seals, the obstacles to cutover, the build's poll and the subjects of a watch. A list of a server's links was first landed for the handoff to use, and deleted when its steps met in the same way.

The end with more links decides the owner. One owner for a whole reshard would put a fleet that is being made wider behind one process, so 4 to 7 and 16 to 32 stay with their old shards' agents, whose links share their looks at the old server.
A link whose old shard only the owner cannot reach still goes to a deputy, alone.

**A trap in the upgrade.** Agents take a revision's orders from whichever controller answers first. Had the two releases ranked one revision differently, two agents could each have heard that a link is the other's.
So the new ranks begin with the first upgraded agent, which comes after the last controller. That led to [a bug](bugs/earlier-agents-counted-as-upgraded.md): no agent could be told from 0.6's.

## Figures
`bin/bench links --runs 1 --warm-up 15` on 32 quiet cores, with `pg_stat_activity` sampled beside it, **one run each**. This was before the joint handoff, whose waits were then still 2 s, and 15 s at 1,000 writes a second. No request failed, no history had a violation, and no gate refused.

| | 8 agents | 64 agents | 8 agents, 1,000 writes a second |
|---|---|---|---|
| Most sessions on the new server, with the port's 64 | 104 | 110 | 110 |
| The agents' sessions there during `start` | 27 | 28 | 28 |
| The new server's busy cores during `start` | 1.4 | 1.2 | 2.1 |
| `start`, s | 17 | 24 | 22 |
| Its longest wait, ms | 204 | 1,585 | 3,308 |
| All agents' busy cores during `start`; in the busiest handoff | 4.8; 4.8 | 9.3; 6.3 | 5.2; 4.9 |

b1912c30 had 349 sessions with 8 agents, and waits of 2,800 to 4,150 ms at `start`, by the trial's script at 100 writes a second. The changes were not measured apart: the sessions are the owner's gain, and the new server's processors that of the owner and the shared look together.

Ten times the writes hardly added to the agents' work, and the owner's busiest kind of thread took under a core in all. It has about 1,400 threads and 820 MB in all, with its usual heap of 512 MB.

## Old shards that hang
One pool for 64 links is a new way for them to hurt each other. A routed write holds its session in the new store while it waits for its old shard, and a link has three such lanes, so four silent shards could hold all twelve.
A write that has waited a second now gives up its turn in the pool, for up to 64 of them. Each would have kept its connection anyway, as a commit in doubt.

| After cutover, with SIGSTOP, on four shared cores, one run each | The healthy shards' longest request |
|---|---|
| 1 of 16 old shards | 287 ms |
| 6 of 8, before | 3,334 ms, and 55 writes in 18 s |
| 6 of 8, now | 444 ms, and 154 writes |
| The owner, with 16 links | 4.3 and 4.5 s in two runs, and none failed. From 6 s on, under 80 ms. |

**A wrong guess.** With 6 of 16 frozen, the others' requests first seemed to wait up to 19 s, with the change as without it. That was the load's own 256 connections, which the frozen shards' requests had filled. The rows for 6 of 8 are of a client with a connection to itself.

## Looks during a step
A trace of a handoff showed eight full looks at each old shard, of 25 ms of processor each: two for the gate, one for the new orders, one or two after the step, one for the watch's first answer, and two for the last `status`.
The one for the new orders ran while the slices were closed. It is now put off until the step has ended, and a loop waits longer for a shared look before it acts on the old one again. That was not timed alone.

## A reshard
4 shards to 16 make 16 links or 64, by the rule, with the same servers and 100,000 records. With all of the above, 64 links still cost 3.7 times as much. A log of statements showed why: in 97 s one new server had 204 looks and one old shard 446,
which were most of their work but for the throttle's probes. A server's links seldom ask at the same moment, so sharing saved little, and the looks starved the copy, which left time for more looks.

While all is well those looks only count records. So a move now takes about twelve a second in all, and a gate, a failed call or new orders still bring one at once. The backstop at rest grew in step.

| Four busy cores, one run each | 16 links | 64 links |
|---|---|---|
| Seconds of processor until verified, before; now | 80; 78 | 297; 154 |
| Cores at rest, before; now | 0.49; 0.52 | 1.02; 0.72 |

The price: during the copy of 64 links, `status` may count records 5 s late, and a restart that no routed call meets may go unseen as long. Putting the links' looks in step was not tried, since 64 old shards of one machine would then be looked at together.

## What stands in the way
- **The waits at `start` are not yet under 150 ms.** They are spread over the whole of it, while the old servers keep 9 to 11 cores busy: about 3 s of processor for each shard, which makes its functions, plans them in cold sessions, and is looked at.
  The new server is nearly idle. With 64 agents the owner has served a 64th of the traffic until then, so its code is cold too, and the further agents take 4 more cores.
- A reshard of 64 links still costs twice what one of 16 does. Each link has its own readmit, round and looks after them, and probes its old shard for the throttle: 9,000 times in that log.
- An old shard's look is as dear as ever. Only the gate's looks need the environment and the obstacles to cutover.
- Each link still has six loops on threads of their own, and polls its old shard's outbox 40 times a second. A move of 1,024 links to one server has not been tried.
- To its worker a link is still one more kind of shard. `LinkWork` has been parted into the look, the duties that it calls for, and their doing, but a worker of its own would have repeated most of `ShardTarget`.
