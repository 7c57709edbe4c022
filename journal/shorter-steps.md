# Shorter steps, and a sooner first chunk

## The problem

[The first try](steps-that-are-not-felt.md) left expand at 215 to 440 writes over 20 ms and contract at 400 to 500, against an aim of 200 for all steps.
Contract's longest wait was 128 to 198 ms. The first chunk came after 2.4 s in a split, and after 5.4 s in a move. On 64 shards of one machine, expand made requests fail.

We had the agent log every statement with its caller, and one server log every statement. The patch is [beside this entry](shorter-steps-trace.patch).

## What a cold session costs

One group of five mixed writes under a split, and then one lone write, in `psql` on a shared machine:

| The session | Group, ms | Lone write after it |
|---|---|---|
| Warm | 3 | 1 |
| After DDL on both tables | 7.5 | 2.5 |
| With every plan void, as after any change to a schema | 14 to 19 | 6 |
| With new functions too | 29 to 31 | 10 |

`perf` is flat: no symbol has 5%. The first call makes about 220 plans. At 1,000 writes a second on a shard, each millisecond of a stall beyond about 14 makes one write slow.
So the floor of a step that brings new functions is its lock and 30 ms, or about 30 slow writes a shard, and more behind a hot key.

## What changed

Times are from the statement logs, on the shared machine.

| Change | What it takes away |
|---|---|
| Contract, and a move's start and end, drop the replaced functions after the lock. Under it they only drop the triggers that have no successor, and contract empties the pinned views. A look drops what a backup or a crash has left. | 10 ms of each lock, and the files that the commit had to unlink |
| Contract leaves the ballast to that later drop, does not truncate two tables that its verdict has shown empty, and plans the verdict's check beforehand | About 9 ms of its lock |
| What only needs the tables unaltered runs under the weak lock | 3 ms of each lock |
| Expand locks the new tables first. With one table left, it need not read `pg_locks`. | Up to 2 ms |
| Attach commits with no flush | Not timed alone |
| A lone write that waits for a step takes the form for groups | The sessions planned one form and then, for the backlog, the other: 38 ms and then 74 at contract |
| Expand raises the epoch in the next rung, unless it also raises the least epoch | The stale replies came between the two halves of the planning: 11 ms, a round trip, and 26 ms |
| A move's gate turns by renaming a constraint, and not a schema | Every plan of every session, at each attach, close and open. It came just after the sessions had been warmed. |
| Long queries are prepared at their first run, and the one for a table has a generic plan | 5 ms at each of about 35 lookups, and the planning of a look's 14 kB question, 10 to 25 ms, five times in each session |
| The facts are read once and not twice: the planner called the function to count the rows of `unnest` | About 20 ms of each generation |
| The parts of the functions' text are written side by side, and no pattern searches the whole | Part of 90 to 240 ms; lost in the noise there |
| A move's stores make their functions side by side. The old one commits only after the new one. | About 0.5 s |
| More than eight shards of one host take turns at expand and contract | See below |

## On a quiet machine

Single runs of `split`, some on 200,000 records and some on a busy host, beside a new throttle and a cheaper live write. **No change was timed alone there.**

| | Before | After | Aim |
|---|---|---|---|
| Slow writes at expand | 215 to 440 | 223 and 321; with the later epoch, 236 and 369 | |
| At attach | 115 to 270 | 120 to 200 | |
| At contract | 400 to 510 | 267 | 200 for all three: **missed** |
| Contract's lock; its longest wait | 47 ms on a shared machine; 128 to 198 | 18; 91 | 100. The same run had 104 before it was verified. |
| The first chunk begins | 2.2 s on a shared machine | 1.8 to 2.3 s | 1 s: **missed** |
| `status` shows it | 2.4 s | 2.45 and 2.57 s | |

So contract gained, and **expand shows no gain** that these runs can tell from noise. In one trace, before the epoch was moved, a shard's expand had a lock of 14 ms, stale calls of 11, and then
calls of 26 and 33 in its three sessions. Attach had a lock of 15 ms, and calls of 13 and then 15.

That run's 1.88 s to the first chunk were 1.01 of rehearsal, 0.11 to commit, 0.14 for the tables, 0.40 for the functions and 0.21 for the first look.
One second would need every shard to prepare its step while the rehearsal runs.

**The turns have not been measured.** Before them, `peak` at 6,250 writes a second had a p99 of 3 to 15 s for 75 s after expand, and then 20 to 50 ms beside the copy, so the
backlog fed itself. The one run after them was on a swamped host, and did not end. A move's start has not been timed on a quiet machine again either. On the shared one its first chunk
began 4.2 s after the rehearsal did, for 4.7. That the gate's rename caused its regression is likely, and not shown.

The agent's young collections, of 10 to 21 ms, also fall in expand. Their log showed no cause but allocation.

## Tried or weighed, and not built

| Idea | Why not |
|---|---|
| Compile the new functions ahead, by `plpgsql_validator` | The first write then took 25 ms of CPU for 27. Most of the cost is each statement's analysis. |
| Warm sessions with stale calls and null keys | That took 30 ms and left 13 of the 29. Only real writes warm the rest, and those would lock the user's rows. |
| Lend the step's own session to the traffic | A session reads its own invalidations again after its commit, so its plans are void too. |
| A schema for each generation, warmed before it is used | The triggers' DDL still costs what attach does, which was 45 slow writes a shard. It also needs real writes to warm it, and every caller would have to ask which schema is current. |
| Turn the gate by renaming its view | `pg_restore --clean` could then not drop the gate's schema, since the view would have another name than in the dump. A constraint goes with its domain. |
| A rehearsal that makes only the functions that it calls | All 213 take 55 ms. Making them is also what refuses a plan whose text they cannot hold. |
| `check_function_bodies = off` after the rehearsal | About 30 ms, but only one shard was rehearsed. |

Our wrong guess was that making the functions is most of the time to the first chunk. It is a fifth. The rest is several hundred small statements, Java that runs once, and a flush for each new index.
