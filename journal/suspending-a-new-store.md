# Going on without a move's new store

## Problem
Before cutover the new store serves nothing, yet every routed write needed it, and its return closed the old store for a readmit.

Figures are single runs on a shared machine, with the fleet and the load on the same four cores: one old shard and one new, 1.5 million records
written since `start`, PostgreSQL 15. Each second the load sent 100 reads by key, 50 plain updates, 20 wrapped ones, 50 writes to another
dataset, and the routed writes that the table gives, all to uniformly random keys.

| The new store | Release | Routed writes | Plain SQL | Reads by key | The other dataset's median |
|---|---|---|---|---|---|
| Stopped for 4 s; 300 writes/s, from a cold client | `bf7bdb2` | All failed for the last 48 s of the run | Failed for the last 39 s | 89% failed | 1,026 ms |
| Stopped for 4 s; 200 writes/s | Now | None failed; slowest 2.3 s, and 2.4 s wrapped | Slowest 159 ms | Slowest 351 ms | 23 ms, from 27 |
| Paused for 20 s; 400 writes/s | `bf7bdb2` | 74% failed | Slowest 352 ms | Median 128 ms, from 15 | 129 ms, from 24 |
| The same | Now | None failed; slowest 2.6 s, and 2.5 s wrapped | Slowest 77 ms | Slowest 333 ms | 14 ms, from 15 |
| The same after a rollback, so that writes wait | Now | 74% failed | Slowest 41 ms | Median 5 ms, from 7 | 7 ms, from 10 |

The catch-up after the stop took 37 s and 47 s in two runs, under that load, and the verification after it 6 s and 8 s.

## What keeps the missed writes
| | Option | Against |
|---|---|---|
| 1 | Go on posting to the outbox, and stop waiting for it | A third state in every routed function, on the path of each write. A restarted store must be compared anyway, and the outbox needs thinning and a bound. |
| 2 | Detach, and copy afresh | Emptying the new store destroys the only copy of a write if the old one is restored just then. It also takes all of a server's links. |
| 3 | Serve alone, as after a detach, and compare version rows afterwards. **Chosen.** | A short outage costs a pass over every version row, and writes have one copy for that long. |

Only 3 was built. It adds nothing to a write, and needs no new function, which matters after an upgrade: functions are replaced only while both
stores answer. The pass runs twice, before and after the old store begins to post again. The second lists only the catch-up's own epoch.
Tombstones are all that grows, so the old store goes on sweeping, and past its horizon the catch-up reads every key of the new store.

## A bound on what is kept
The sweep ran daily, and not at all in a paused move, so a queue table's deletes could fill the old store during an outage. Now the old store counts
its tombstones, and sweeps at once past the bound that a suspended index's outbox has. `MoveSweepTest` leaves 100,001 of them, and then one version row.

| Past the bound | Against |
|---|---|
| Empty the new store and copy again | Option 2 above: it throws away the copy that guards the old store against a restore. Not built. |
| Sweep, and have the catch-up go through every key of the new store. **Chosen.** | A pass over those keys. It is what a suspension of over a day already cost. |

So there is no new rule: the model's `SweepAlone` may already run at any moment. The server's count of deletes would be cheaper than ours, but it is for the
whole table and a crash resets it. Ours starts after a minute, so a restart never pays for one, and takes at most a twentieth of the time.

## Two steps in the old store
Raising a fence waits for every open writing transaction, so one batch job would have kept all waiting writes from their acknowledgements.
So the first step only notes the epoch in the link's row, in the run that the controllers named. Any agent's courier makes it, and then
answers clients. It still fails a drain, because a sweep or a verification would take an answer to mean that the records had arrived.

## Slow is not down
At first any delivery that hung for 2 s was enough. On a starved machine torture then saw a healthy store suspended four times in a minute, each time
holding up the copy. A limit that doubles would make a second real pause cost writers more than the first. So a delivery gets 4 s only while the store
still answers looks. That was not enough: [a store that is slow in general gets longer](work-on-a-busy-machine.md#a-slow-store).

## What still waits
- A read of a record whose write is in flight waits with that write, for up to the 2 s. We looked for a way to answer it sooner, and found none:

  | Answer with | Breaks | In the model |
  |---|---|---|
  | The record as it was before | P2. An outbox entry outlives its write's acknowledgement, and plain SQL is acknowledged before any delivery. The old store cannot tell. | `shows-record-before` |
  | The write | The linearizable reads by which we keep P3. The old store is restored, the new one never had the write, and a later read goes back. No step had said that there was one copy. A client that reads to learn the outcome of a 504 would have been misled. | `shows-write-in-flight` |
  | The write, after a short wait | The same, whenever the new store is slow. Safety would rest on a timeout. | |

  The second needs no cutover, so the narrowest reading of P3, new-layout data and then older, would allow it. We promise more than that, and torture checks it.
- An old server that restarts before it has fenced the suspension, or once a catch-up has begun, stays closed until the new one is back.

## A restart of the old server meanwhile
It used to stay closed until the new store was back, since a server cannot tell that its disk is current. But a readmit can give it only what the new store has.

| Option | Verdict |
|---|---|
| Open any disk, and compare when the new store returns | Reads go back past writes that had two copies, and new writes build on that. `reopens-any-disk` in the model. |
| Open any disk that says that it is suspended | A catch-up may have sent the new store later writes. `reopens-in-catch-up`. |
| Open a disk whose fence is from after the new store was last sent anything | Chosen. The intent keeps that epoch, and the agent reports the disk's. Any other disk waits, as before. |

The run is then trusted, so a detach needs no statement either. With sequences the link still waits for the server's other links, which may know of values
that the disk has forgotten. It first ends its own doubt, in a transaction of its own, or two links would wait for each other.

## One dataset's trouble and the others
Each refused request was sent again ten times a second for five seconds, so 400 writes a second became up to 20,000 calls. Now a few
retry in turn, and the rest follow the first that is served. From reading, a stalled shard could also fill the router's budget, the agent's two,
the turns for large replies and a server's connections. A limit for each dataset was dropped unrun: once a few shards had reached it, it would
have shed their healthy neighbours too. Each shard instead gets room only while it holds less than is free.
