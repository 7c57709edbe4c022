# Where the leave server's time goes

## The question
[At full size](where-the-time-goes.md) the extraction of 64 shards into one server failed requests at `start`, at each handoff and after cutover. One machine hides the round trips, and lends the
server and its agent all of its cores. So: on a server of 8 slow cores with 64 old shards 2 ms away, and with the same 250 writes and reads a second, which stages of a commit and of a handoff take the time, and do the changes below end the failures?

## What the traces showed
Statement logs, waits and profiles, of the extraction alone: a million rows, 64 old shards of one core, and 256 sessions on the port.
- **The server was full after all.** With what its host took, about 7 of its 8 cores were in use. In the quiet window PostgreSQL took 1.7 to 2.3 and the agent 1.1 to 1.6.
- **The agent's share was chores.** Each link glanced at its outbox 40 times a second. Looks were 47% of its samples, since each `status` asked for a look at all 64 links.
- **The collapse was PostgreSQL's lock table.** A burst filled the slots, each later transaction locked every slot to read it, and `pg_locks` was read 120 times a second. That made the burst last.
- **Handoffs sent sessions to and fro,** by [a bug](bugs/routes-went-back-during-a-handoff.md), and hundreds of them planned their statements at once.

## What was done
[Moves](../docs/internals/moves.md) describes the result. Past 16 links they share one pace for chores and looks. Slots are not read while no transaction has been aborted since they were last found whole.
An everyday commit reads no `pg_locks`. Sessions warm in turns before the cutover, which waits for them. A question about a closed link waits in the agent and is not asked again and again.

A seal took 1,478 µs in its functions and now takes 826, with 6 shards on one machine. Each of the following is one run, and the first also had the split beside it, so it is no fair baseline.

| | Full size, before | Half of the changes, with all statements logged | All of them |
|---|---|---|---|
| Failed requests | about 1,077 | 167 | 26, all just after the first cutover |
| Longest wait at `start` | | 1.3 s | 2.0 s |
| Cutover, rollback, cutover | 11 to 16 s | 9.7, 10.5, 8.2 s | 11.9, 9.4, 7.6 s |
| Contract | 33 to 42 s | | 12 s, with waits of 3 s |

## What is left
The limit of 500 ms is not met. A link is closed for only 100 to 200 ms, and the second cutover's longest wait was about 550 ms. The first one's is seconds, since everything behind it is cold:
the service, its pools, the routers' code for the new store, and each session's first write. The applications' machine was full for 8 s.

When the owner is killed, one cold agent takes all 64 links, and connects to every old shard while it answers for all of them. On one slow core it had not caught up after 20 s.
A second agent on the new server's machine ranks next, and does better: 18 requests failed, 8 of them at the kill. But 215 failed when the first came back, cold, and took the links again.
That run had 12 failures after its first cutover, and no violation.

The next thing to try is to have each old shard's own agent land and vouch for the port. It is warm and connected, and the owner's death would then touch no commit. It would have to leave the resolver to the owner, and report a failed landing to it.

## On one machine
Does `bin/bench links` still fail requests at 1,000 writes a second, and what is its longest wait at the usual rate?

No request failed at either rate, in one run each on 32 cores that ran nothing else. The limit of 150 ms is not met. These are the longest waits, routed or by the port, in ms:

| Writes a second | `start` | Cutover | Rollback | Contract |
|---|---|---|---|---|
| 100 | 312 | 182 | 445 | 263 |
| 1,000 | 3,041 | 1,363 | 1,847 | 774 |

## At full size again
One run, beside the split, on hosts that took 27% of the leave server's processors. It is worse than the extraction alone.
- **Steps** failed 87 requests. Handoffs took 8 to 12 s, with waits of 3 to 10 s. Just after the first cutover PostgreSQL took 5.6 of the 8 cores, and the rollback began in that backlog.
- **The window** no longer collapses on the server: the agent took 0.6 cores, PostgreSQL 1.8, and 10 to 20 sessions were in a transaction, where 73 had been.
- **Yet about 730 requests failed there** in 140 s, evenly over the links, reads too, and each after 3 s, which is how long an application waits for its pool. The agent logged nothing, and the server's load did not change.
  Several routers' machines were losing 2 to 5 of their 8 cores to their hosts. That may be the cause, but it was not traced.
- **Contract** took 60 s, and held no request for over 816 ms. The new server was nearly idle after 6 s, while `status` told of a step that met its lock timeout again and again. Whose lock that was is not known.

## The second trace
The question, which one machine cannot answer since it has no round trips and lends the server all of its cores: with 64 old shards on machines of their own,
whose lock does contract wait for, which stages of a handoff make its waits, and why do the applications' pools run out between steps and when the owner is killed?
The extraction runs alone, with every lock wait and its holder sampled.
A second run asks whether an owner that connects before it reports returns without failures, and how much of the first cutover's wait is the new service's unopened pools.

Both ran on 77 machines with 166 cores, with no employees' load and 32 routers. Neither history had a violation. They had other hosts, so only figures within one run compare well.

| | First run | Second run, with the service's pools opened ahead |
|---|---|---|
| `start`, and its longest wait | 96 s; 4.4 s | 29 s; 0.7 s |
| Cutover, rollback, cutover | 9.1, 7.4, 6.2 s | 9.4, 4.5, 5.2 s |
| Their longest waits | 6.8, 4.1, 0.7 s | 2.9, 1.3, 0.5 s |
| Failed in them | 15 | 0 |
| The owner is killed | 15 failed | **559** failed, with waits of 11 s. At two more kills, with the same stand-in, 11 and 12. |
| It returns cold | 149 failed; 3.8 s | None failed; 2.6 s |
| It returns, and connects first | | None failed; 1.0 and 0.6 s |
| Contract | 9.5 s | Not run |

- **A handoff is mostly warming.** A cutover's links were closed for about 200 ms. Before that the port's sessions took 3 s to plan, four at a time, and the agent's 1.5 s.
- **The first cutover's wait is the new service's.** The example opens its pools at their first use, so the sessions that are warmed are the monolith's, and 128 cold ones then log in at once.
  Opening them at the start took the wait from 6.8 to 2.9 s, though on calmer hosts. We left the example as it is, since the tests that run it could not be repeated in time.
- **Between steps, the pools are too small for a slowed server.** Each application has one connection for a link, and 4 requests a second for it. A write takes 40 ms, and 100 to 250 ms when the host takes 3 or 4 of the server's 8 cores.
  Near that the queue no longer drains. In the second run such a spell gave waits of 2 to 5 s, with no step, no fault and no change in the load.
- **A seal has no hot spot left.** PostgreSQL takes 1.5 to 2.2 cores in the window, and 0.4 after contract. Its time is spread over more than 30 functions, and the dearest has 0.24 ms of a write.
- **Contract's minute did not recur alone,** and no lock wait in it lasted half a second. Beside the split, the old table's foreign key leads to a table that is being vacuumed. [A test showed that this holds contract up](bugs/referred-tables-vacuum-held-up-contract.md), and it is fixed.
- **A returning owner now connects first,** which took it 8 to 9 s. For the cold return in the second run, its stored orders were deleted.
- **A cold stand-in is not fixed.** On two cores it needed 16 s to catch up, and no time once it had stood in before. The next thing to try is to have the second in rank keep its sessions, which its orders would have to tell it.
