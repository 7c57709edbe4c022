# The controllers' log holds events, each entry conditional on a revision
## Problem
A log of commands replays through `decide`. A release that changes a gate would then rebuild another state from the same
log, and during a rolling upgrade two members would differ. Separately, Ratis's own linearizable read is known to return
stale values from a leader that is cut off, so reads need another way.

## Options
Only the last was built, so the first two have no numbers.

| Option | |
|---|---|
| Log commands with a rules version | Every past version of every gate stays in the code for good. |
| Log events, decided in Ratis's `startTransaction` | That hook runs before earlier entries are applied, so it needs a speculative state that is thrown away correctly at each change of leader. |
| Log events, with the revision that they were decided on | `apply` skips an entry whose revision is not the current one. A stale decision is harmless whoever made it, and an entry with no events is a linearizable read. |

One thread on the leader decides everything that is waiting, and commits it as one entry. Followers pass inputs on over
the HTTP API, which has the token check; the Ratis client, with its endless retry, is not used. Even the revisions of
the orders and the routing table come from a logged event, so that they agree across releases.

The price is one commit in flight at a time. With real controller processes on a shared 32-core machine, a command and
a read together took 17 ms through the leader and 19 ms through a follower (medians of 200).

## Wrong guesses
- The first forwarder went round the controllers' URLs until one accepted, with a 2 s timeout. On reading it again: any
  paused member costs that timeout. Followers now ask all members their names at once, and abandon a call as soon as Raft
  names another leader. After `SIGSTOP` of the leader, the next command took 0.6, 1.1 and 2.1 s. The cause of the slowest
  was not looked into.
- Whole routing tables were expected to do at every size. 300 stand-in routers on 64 shards confirm an epoch in 82 ms
  (median of 10), but 3,000 on 1,024 shards take 1.7 s against a goal of 1 s, with the leader at 1.3 cores. That was not
  profiled. Each of those routers is sent all 16,384 routes for every change, so sending differences is the thing to try.
- Ratis was expected to call `notifyServerShutdown` after an entry fails to apply. A test waited 60 s for it in vain, so
  the state machine now reports that failure itself, and the process exits.

## What whole watches cost

Each watch is answered with the whole routing table or the whole orders. This is what that costs.

Three controller processes with 400 MB heaps on one shared 32-core machine, with fsync on. One more process stood in for
the agent and all routers, with no stores behind it. Each column is one run of a script that is not in the repository.

| | 64 shards, 300 routers | 1,024 shards, 3,000 routers |
|---|---|---|
| A command and then a read, through a follower: median (worst) of 200 | 19 ms (58) | 37 ms (264) |
| From a handoff's commit until all routers have confirmed: median (worst) of 10 | 82 ms (281) | 1.7 s (2.0) |
| Leader's CPU during those handoffs | 0.6 cores | 1.3 cores |
| Next command answered after the leader is killed, 3 times | 0.8 to 1.2 s | not run |
| The same after the leader is paused | 0.6 to 2.1 s | not run |
