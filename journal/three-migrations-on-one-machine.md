# Three migrations on one machine

## The problem
[`bin/bench quarter`](../docs/internals/benchmarks.md#quarter) [did not end](an-index-on-many-shards.md): 32 cores were full before `start`, and the agents' heaps filled for no known cause.
This entry says what was found and changed. It [now reaches contract](#through-contract) with a twelfth of the employees, slowly, and not with `--faults`.

All but the last of the runs on 64 shards had 450,000 employees, a twelfth of the default. Each figure is from one run, with timers added. Several changes came with each run, so few have a gain of their own.

## The roofline
A shard gets 49 writes and 49 reads a second, which is too few to share a call within a tick of 8 ms. So each request pays for a call.

| Cores for 64 shards, from CPU time on 16 | |
|---|---|
| A write in both layouts that hands over two documents, 1.4 to 1.6 ms | 4.7 |
| A read, 0.3 ms | 1 |
| OpenSearch: refreshes for 50 searches a second; the rest | 2.2; 2 |
| Routers; the load | 3; 2 |
| The agents' serving | 3 |

That is 18 with no polling, no copy and no compiler. A statement took two to eight times as long once all 32 were busy.

## Where a shard's time went
By `log_statement_stats`, in ms of CPU a second. Fifteen are a core on 64 shards.

| | Before | Cause | Change |
|---|---|---|---|
| "Have the records changed with no write?" | 23 to 39 | 2.4 to 3 ms at each refresh. After any DDL it read all the facts anew, until the next look. A change on one shard had all asked, and so had each part that waited for its round. | It compares a digest, which is about the catalog's mark of 0.7 ms, and notes the facts itself. Only the shards that have stirred are asked. |
| An index's looks | 37 | They shared no budget, so each part looked 4.6 times a second. Each also checked rights and publications. | They doze while a copy goes well, and leave the rights to the dataset's looks. |
| Takes and clears | 22 | Searches drained 11 times a second, and the tending 5 more. | A longer rest past 16 shards. The tending passes over an outbox that has just been drained. |
| The catalog's sum | 8, then 3.5 | Each session had parsed the pulse at another time, so a change of session passed for DDL. | The pulse remembers each session's. |
| Probes | 4 to 6 | 49 writes a second are just too few to spare them. | Fewer writes do where probes are rare anyway. It is unproven: 12 to 21 a second were still seen. |

Reports took 173 ms a second in an agent, and 52 with a rest between them. An agent had 325 threads for its pools' housekeeping, and now has two.

## What fills the heap: nothing
Class histograms of stalling agents had about 90 and 150 MB alive. In a dump, 12 MB were the buffers of some 750 connections, and 17 MB their copies of three statements.
The heap was full of garbage: on 16 shards and eight full cores, ZGC's minor collections took up to 1.8 s and its major ones 4 to 10. Agents allocated 110 to 240 MB a second.

The servers' memory does fill. A shard in collapse had 42 sessions with 1 GB of plans between them, and 64 of them exhausted a machine of 125 GB.

## Why the collector and OpenSearch starved
Each process of a local fleet is a session, and Linux's autogroups give each session the same share. So OpenSearch, which works for all shards, had an 80th of a full machine, as one shard had.
Even with the servers' groups at nice 14 it had 37 runnable threads and got 4 cores to their 12, which is the ratio of their weights. We had first suspected its disk, but its threads were runnable, and not waiting for that.

## Strain
Under overload everything asked for more. A late read was sent again, a failed call brought a look, a slow install stopped counting against the others, and a slow bulk let the next go without its turn.
Each opened further sessions, which had to plan. Now an agent that finds its calls slow stretches its tick, so that requests share calls, and slows its installs and looks.

| Signal | |
|---|---|
| The writes' median over 40 ms | Built first. A longer tick would keep it true, and a distant store would always meet it. |
| **The calls' median, against their median in calm times** | Chosen. It does not see a slow index. |

## The runs

| Added | Cores waited, s | The split verified | Failed record requests | The end |
|---|---|---|---|---|
| Less polling | 544 | 198 s | 137,669 | The rebuild's wait ended at a blocker |
| The digest; slower installs and looks | 1,459 | Not in 215 s | Not counted | Stopped |
| The stretched tick; agents on G1 with pauses of 5 ms | 16 | **78 s** | 4,992 | The rebuild's wait ended: the cluster did not answer within 10 s |
| ZGC again; servers at nice 14 | 64 | 157 s | 4,730 | The same, with 10,431 stalls in one agent |
| G1 with 30 ms; the index's parts take turns | 1,724 | Not seen | Not counted | Stopped after 290 s, as the rebuild's count reached its end |
| Nice 17; 150,000 employees and 1,500 writes a second | 2,163 | Not seen | Not counted | Stopped after 250 s, in verification |

The median call took 2 to 22 ms in the third and fourth, and mostly 3 or 4. G1 paused the agents for 7 to 12% of the third run, and for 17% of the fifth.
Our reading of the unanswered calls is that all 64 parts began their round by refreshing the new index, although only four scan it. The last two runs had none among their commonest warnings.

Those two lost four and six cores to their host, and were slower than the two before, even at half the load. So they cannot tell whether their changes help or harm.
**The lower share for the servers, G1 and the parts' turns are therefore not in the product,** but in [a patch](three-migrations-on-one-machine.patch). No scenario has run with the turns. What is in the product
is the third run's code with ZGC, and has not been run on 64 shards in that form. The next run should add the turns and G1 to it, on a quiet host.

## What stands in the way
- **20 cores are busy before `start`,** 8 of them in PostgreSQL, and 28 or 29 afterwards. The throttle then has nothing to give, and a host that takes four cores away tips the fleet over.
- **One agent has all 64 links, every search and the index's watches,** since it is near both the first shard and the new server. It had 870 to 1,500 threads.
- **A search waits for up to two drains and two refreshes.** Their medians were 330 and 400 ms, so a wait of 1 s is missed at the median. Even before `start` the longest was 0.8 to 2 s.
- **A write that waits for the index does not stretch the tick,** although that would cost it little. That is the next thing to try.
- An agent is resident in about 850 MB, since its heap alone is 512.

Nothing here made a rebuild on four shards faster.

## Through contract
We suspected the rig: the agents' collector and heap, and one agent's having every link and search. It was the product. On a quiet host, with all three of those changed, the rebuild stopped at `mirror_unavailable` as before, early in verification.
Every shard's part began its round by refreshing the new index, although only four parts scan it, and about 40 calls took over 10 s. Now only a slice that has a shard refreshes (`cbd5684e`): four in a round, where there were 64. None of the three later runs without faults stopped there.
That is one hunk of the patch, whose rest stays out. The fleet's options are as they were.

Each row is one run of `bin/bench quarter --records 450000`, at the whole load. "Another rig" has G1 with pauses of 20 ms, and a fifth agent that alone is near the new server.

| Code | Rig | Cores waited, s | All verified, s | The end |
|---|---|---|---|---|
| `0c633e78` | 32 shards | 2,754 | | `mirror_unavailable` on 23 shards, in verification |
| `0c633e78` | Another, with heaps of 2 GB | 2 | | The same on 38 |
| `948e3793` with the fix | Another | 164 | 233 | We stopped it at 440 s, before contract. The links' connections broke 127 times, and agents' event loops were blocked. |
| The same | As it is | 4 | 168 | We stopped it at 440 s, after the handoffs and `verify`. Our limit was too short. |
| `cbd5684e` | As it is | 12 | 249 | **Contracted**, after 560 s in all, with no violation |
| `9ed7957a` | As it is, `--faults` | 39 | Not noted | **The extraction's second cutover was refused** by a blocker |

The other rig did no better, but its host was busier. The run that ended, in seconds of the command, its clients' longest wait, and their failures:

| | `start` | Cutover | Rollback | `verify` | Contract |
|---|---|---|---|---|---|
| Split | 119; 2.8; 0 | 8.0; 3.8; 0 | 7.2; 2.6; 0 | 44; 1.3; 0 | 17; 1.7; 0 |
| Rebuild | 249; 13.5; 0 | 15; 12.4; 0 | 9.5; 11.6; 0 | 90; 3.5; 0 | 9.5; 6.0; 0 |
| Extraction | 112; failed; 824 | 10; failed; 73 | 11; failed; 44 | 36; 2.3; 0 | 24; failed; 100 |

Write p99 was 16 ms before `start` and 943 until verified, and the first chunk took 52 s. Of the leave requests' 503s, 985 were `safe_to_retry`, 53 `overloaded` and 3 `unavailable`.
Busy cores went from 18 to 26: PostgreSQL 6.0 to 11.1, agents 4.0 to 6.1, OpenSearch 2.6 to 4.2. An agent was resident in 883 MB. We did not trace why the steps take seconds with cores to spare.

**With `--faults`,** the first four kills fell in `start`, in which 38,069 record requests, 4,606 searches and 2,785 leave requests failed: far more than those in flight or of the dead shard. A further 44 searches and 293 leave requests failed afterwards.
All three were verified, cut over and rolled back. `cutover extract-leave` then exited with 3, which ended the run before the later kills and **before the history was checked**. Our summary of the output dropped the blocker's name, so its cause is unknown.
The agents logged 60 broken connections of links, 14 blocked event loops and 7 rejections by OpenSearch. It was not run again. The default size has not been run, and no smaller fleet was tried with the fix.

## A rebuild on three nodes
One run of `bin/bench reindex --records 500000 --rate 1250 --search-nodes 3 --young`, with a replica, on a quiet host: copied after 29 s and verified after 43, with no failed request. The plain bulk load took 4.5 s.
Write p99 was 135 ms, and 45 with nothing copied. A search's p99 was 536 ms before, and 1,312 meanwhile. At that speed 20 million documents would take 28 minutes, which is an extrapolation.

## A pool's timeout
An outside check once saw a wrapped transaction fail on the application's pool. HikariCP's timeout has no SQLSTATE when all its connections are busy, and the data source passed that on, so nothing
said that the transaction had not run. It is `08001` now. That cause is read from the code: the check's seed was not run again.
