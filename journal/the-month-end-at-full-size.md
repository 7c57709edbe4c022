# The month end at full size

## The questions
One machine carries a quarter of Quillmark's load at most, and cannot fall silent. So these need separate machines:

1. On 8 shards: do the split, the rebuild and the extraction get through contract at once, with the history checked? Will the machines run OpenSearch as a cluster?
2. On 64 shards with 300 routers: is the split verified in 120 s with p99 held, and how long do requests wait at a handover?
3. At that peak, when a machine of each kind loses power, do only the requests in flight fail?
4. Does an extraction from 64 shards to one server work beside that split?
5. Do the changes for silent agents and silent primaries, which came after those runs, shorten the outages?

**The targets for speed and latency were all missed, and the whole job did not end in any run.** No check found a violation. Each figure is from one run.

## The machines
A shard had 703,000 employees and a virtual machine that it shared with its agent: 3 cores on 8 shards, and 4 on 64. One had a synchronous standby. Thirteen or fifteen
routers shared 8 cores, without the optimising compiler. Full size took 101 machines and 520 cores. Nodes used TLS, and PostgreSQL 15 did not. The network was tunnelled
through the machines' own cores, with a round trip of 2 ms at least, and their speed varies up to twofold.

The hosts were shared. The median machine lost 4% of its time to steal, the worst 30 to 58%, and the load's 5 to 12%. The routers' machines were half busy, and still had a task waiting for a
processor 16% of the time. So the median write took 11 ms with no migration. Latencies below come from all generators' requests together (`drive --requests`), to within 2%.

**OpenSearch could not span machines.** They allow 20,000 open files, and a cluster on a network asks for 65,535. So it had three nodes on one machine of 8 cores, with a replica.
Its 24 GB of free disk would hold two such indexes of about 12 million documents. No index ran at full size, and whether a rebuild scales with nodes is still not known.

## Run 1: all three on 8 shards
At `31d44b91`: 5.6 million employees, 3,125 writes and as many reads a second, 20 searches, and `acknowledge: queued`.

| | |
|---|---|
| The first index, unthrottled and with no load | 249 s. It was suspended for 45 s of them, when the cold cluster left a call unanswered for 10 s. |
| After 330 s of all three | The split had copied 77% and the rebuild 87%. The search machine was 94% busy, and two shards that were behind 85 to 90%. |
| Writes in the first 360 s | The median second's p99 was 266 ms, and 960 requests failed. |
| Then with `throttle --off` | The split was verified at 632 s. The rebuild was stopped at 650 s, in verification. |
| Failed until then | 55,274 requests, and 3,779 of 12,676 searches |
| The check | 4.6 million requests, the searches, the tables and both indexes passed. |

The leave service never started, by a mistake in our script, so its extraction (125,000 rows in 67 s) had no traffic.

**Unthrottled, the split nearly stood still:** 1,500 records a second, with 1,900 lock timeouts a minute on one shard. A chunk kept its `lock_timeout` of 20 ms during its insert, and samples showed
its streams waiting for each other to extend the table. Our reading is that chunks of 500 ms were thrown away for that. A chunk now waits longer once it has claimed its records.

## Runs 2 and 3: full size
45 million employees, 25,000 writes and as many reads a second, 300 routers and five controllers. A hot shard is one of the two or three that [collapsed](#a-hot-record-takes-its-shard-down).

| | Run 2, `8a5eda1f`: the split | Run 3, `499dceb8`: the split and the extraction |
|---|---|---|
| The median shard's write p99 before the start | 44 ms; one hot shard was already failing | 67 ms, partly in the warm-up |
| Copied | 96% in 110 s, at up to 830,000 a second | 94% in about 130 s |
| Verified | Never: stopped at 400 s, with one shard left | 292 s, with the throttle off from 150 s |
| The other shards' write p99 | 52 ms, after the first 120 s | 59 ms, in the first 150 s |
| Failed requests until then | 281,833 in 380 s, all on two hot shards | 241,664, of which 59,006 with the throttle on, all on one hot shard |
| `cutover`, `rollback`, `cutover` of the split returned in | | 2.6, 2.3 and 4.1 s |
| Its `verify`; `contract` | | 16 s; 3.6 s |
| The check | 23.7 million requests and the old layout passed | 30.5 million requests on 56 shards, both layouts under load and the new one after contract passed; so did 405,378 leave requests and both stores |

**Run 3's other 8 shards were not checked, and are in none of its figures.** Their generator was reading a shard when we cut that machine's power, and its read has no timeout.

### A hot record takes its shard down
Zipf's hottest record gets about 1,200 writes a second, and the next 600. In run 2 the hottest was served about 650, with its machine a quarter idle. Its server logged 148,000 lock timeouts, and
samples showed **two agents** writing there, with most of their sessions waiting for a lock.

An agent puts one record's writes into one group at a time, so they never contend. But a router sends a write to the next agent once the first has answered 503 after 200 ms, in case only that agent
is cut off. Our reading is that a full queue gives such an answer, that the two agents' groups then time out on each other's lock, and that this keeps the queue full. The shard stayed so for minutes, with a p99 of 4 s.
Which answer sends the first write to the second agent was not traced. [An earlier release](at-full-size.md) carried this load with no failure.

No remedy was built. Two to try: an answer that means "busy, but I reach the shard", on which a router stays; and storing only the last of a group's writes to one record, where no trigger or constraint could tell.

### 64 links are too many for one server
A million leave requests moved to one server of 8 cores, beside 250 writes and as many reads a second through the service route and the port. They were verified in 122 s.

| | Took | Median leave write meanwhile | Failed leave requests |
|---|---|---|---|
| Until verified | 122 s | 1.8 s | 1,354; we also changed the route in its first 40 s |
| Cutover | 58 s | 17 s | 1,766 |
| Rollback | 30 s | 12 s | 57 |
| Cutover | 40 s | 12 s | 977 |
| `verify` | 56 s | 21 s | 2,647 |
| Contract | **Refused four times of four** with `not_seen`: the first time, 35 links had not been looked at in time | | |

The new server was 65 to 86% busy, and had 1,959 sessions in 25 GB. It logged 11,367 lock timeouts, and every link reported a commit that the new store had lost and that was copied back from the old one.
After cutover, in its best 20 s, the median write took 36 ms. The cause was not traced. Each agent keeps its own sessions and looks for itself, so the server's work grows with the links.

## Run 4: the split again, with new code
This is `3750f1d4`, whose agents have a collector that does not pause, with five further commits on silent agents, silent primaries and briefer tables for routers. One machine of routers was replaced during the warm-up.
The seed is new, so no gain can be given to one change.

| | |
|---|---|
| The median shard's write p99: before the start; in the first 150 s | 36 ms; 36 ms |
| Copied | 96% in about 75 s, at up to 1.1 million a second |
| Verified | **188 s,** with the throttle off from 150 s. For about the last 80 s only the hot shard was named as holding it up. |
| Failed until then | 94,028, all on the hot shard; 59,744 with the throttle on. It went on failing 500 writes a second after the copy. |
| The other 63 shards' write p99, in the first 150 s | 59 ms; 82 in the worst window |
| Their longest wait through cutover, rollback and cutover | 150 ms, with no failure. In run 3 it was 793. |
| Those commands returned in | 1.8, 1.5 and 1.8 s |
| The check | 18.2 million requests and both layouts on all 64 shards passed, after the faults below. There was no contract. |

## Faults at the peak
They came after the cutover. Each machine was first cut off and then lost power, so that it sent no reset. Hot shards are left out. With no fault, the others' write p99 was 48 ms in run 3 and 94 in run 4.

| | Run | Failed requests | Slowest: answered; failed | The others' write p99 |
|---|---|---|---|---|
| The leading controller | 3 | 0 | 282 ms | 37 ms |
| | 4 | 0 | 333 ms | 91 |
| An agent on a machine of its own | 3 | 331 writes | 767 ms; 8 s | 32 |
| | 4 | 54 writes | 742 ms; 8 s | 31 |
| A shard with its agent; its standby is promoted 2 s later | 4 | 6,586. **It served again about 9 s after the promotion.** | 10.7 s; 11 s | 27 |
| A machine of 15 routers | 4 | 2,540 | 140 ms; 15 s | 45 |
| Those routers start again, and get their whole load at once | 4 | 573 | 8.2 s; 7.9 s | 107, with theirs |
| Both of those together | 3 | 2,926 | 8.7 s; 17 s | 767, with theirs |
| 30 routers are cut off from the controllers for 16 s, across a cutover | 3 | 0. The command returned in 5.6 s. | 255 ms | 47 |

The silent routers' 2,540 are one second of their traffic, which is how long the generator takes to pass them over. The agent's 54 are about 0.15 s of its writes, which is more than were in flight.
Run 3's shard was readmitted 5 to 6 s after its promotion, but its requests were lost with their generator. In run 3 the leave requests, already slow, failed about 20 times a second while those routers were silent or cut off.

## Not run
A rebuild to its end, one under the default `acknowledge`, a search node's loss, and 50 million documents. With no finished rebuild, there is nothing to extrapolate to 500 million.

## What we would do otherwise
The rehearsal had the right load for each shard, but its hottest record got only about 180 writes a second, so it could not show the collapse at its real size. One shard, two agents and one record at
1,200 writes a second should show it on one machine. That was not tried.
