# What 64 shards and 300 routers showed

The figures and their method are in [earlier-figures](earlier-figures.md#figures-on-separate-machines). Each is from one run unless it says otherwise.

## Checking 45 million records
One load generator cannot send 50,000 requests a second over TLS, and a shared history would need a shared clock. But every promise that the checker
holds is about one key or one slice. So each generator draws the same seeded stream of requests, drops those of other shards, and checks its own by its own
clock. Generators learn the steps from `status`, so nothing coordinates them. The cost: a fleet's p99 is known only to lie between its parts' (28 and 38 ms).

## The first run collapsed
With 19 routers on 4 cores (87% busy) and HTTP/1.1, write p99 went from 74 ms to 14.5 s when the copy began, and reads were as slow as writes, so the queue
was not in the shards. Our reading is that each slow reply made the generator open another connection, whose TLS handshake slowed the router further. We changed two
things at once, to HTTP/2 and to twice the cores, and p99 was 20 ms; so which of them mattered is not known. **The throttle did not protect that run:** its copy took 80 s,
and the healthy run's 256 s. It steers by the time from the router onwards, and cannot see a queue in front of the router.

## Where the time goes

| Gap | Seen | What would close it |
|---|---|---|
| Time to verified | Of 64 shards' 190 s, 120 went on the last tenth. The rate fell from 800,000 records a second to under 40,000, with a few shards held back by "too many writes have lately been near or over 20 ms". Their p99 hardly improved for it: one generator saw 15 to 27 ms in that tail, and 24 with no copy. | A throttle that gives up sooner when slowing down does not help. The bulk's rate would end in about 60 s. |
| Write p99 | With no copy it was 10, 16 and 30 ms at 8, 16 and 64 shards, at an equal load for each shard, and reads were nearly as slow. Routers took about 1 ms of CPU for a request, and three of their machines were 88 to 96% busy. | Fewer, busier routers, or more cores. Each served 167 requests a second over 64 connections, so nothing is batched. Not tried. |
| The worst window | 145 to 250 ms at every size, far above the run's p99. Which window it was, and why, was not looked into. | |
| A confirmation in 250 ms | It takes 440 to 1,100 ms with 300 routers, and 660 to 1,060 with 3,000 stand-ins. It is several turns in a row, each through the log: the intent, the shards' reports, the routers' confirmations, and the status that sees them. None has been timed by itself. | A timeline of one handover first. Telling followers of a commit at once, by an empty entry, did nothing in `control`: 728 ms against 697, one run each. |
| 64 shards on one machine | 6,250 writes a second are carried by 32 slow cores, and 8,800 are not. At 100 writes a second for each shard, every group is one write, which costs the server about 400 µs more than its share of a group would. | More machines. A wait for company needs writes that overlap, which at this rate they seldom do. |
| A rebuild | Under load the copy ran at about 23,000 documents a second and verification at 14,000. With no load or throttle, both together ran at 73,000. Write p99 was 25 ms before it began, so the throttle was in debt nearly throughout. | The same throttle as in the first row; and verification, which only reads, should not be slower than the copy. |
| A first index on 64 shards | 100,000 documents took 50 s, against 9 on 4 shards. It is the worst gap among the things that `bin/bench waits` times, and was neither profiled nor mended. | |

**The confirmation was at first measured wrongly.** `cutover` and `rollback` wait by default, so the clock started when all was over, and timed one more `status`, which waits for two fresh
looks. That is why it "took 400 ms with 4 routers as with 3,000". The table under Changes has those figures; only its row with the gate means anything.

## 64 shards on one machine

The first whole runs found [a throttle that learned to excuse an overload](throttle.md#when-shards-share-a-machine). One run each, on 32 slow cores, with 4.5 million employees:

| | Seconds to verified | Median write meanwhile | Failed requests meanwhile |
|---|---|---|---|
| `peak` at 3,125 writes a second, before | 64 | 20 s | 106,368 |
| After | 94 | 265 ms | 172 |
| `failover`, the same fleet and load, after | 67 | 80 ms | 0 |
| `wide` at 625, before | about 135 | | 150,635 |
| After | 94 | 4.5 s | 54,513 |

**That is better, and still an overload.** The servers used 19 of the 32 cores in `peak`. The smallest share that an overload gets is 0.15 for each shard, ten streams in all, and each shard
grows again by itself after one good interval. A shard with few writes also probes 100 times a second, which on 64 is more commits than the load has. In `wide` the queue is probably in the
300 routers, which are barely compiled at two writes a second each, and where the throttle cannot see it. What would close it, all untried: one share for the shards of an agent, a
start from a small share where an agent has many, and fewer probes. Until then, `--max-rate` is the way to protect shards that share a machine.

## Changes

**Watchers got the whole view every two seconds, changed or not.** Now a watcher that is up to date gets only the revision, and a new view is compressed once for all. Released
routers and agents already ignore a view that is no later than theirs, so nothing had to be negotiated. `bin/bench control --runs 2` on a busy machine, `b4f2725` twice and after the change three times:

| | Before | After |
|---|---|---|
| Sent while nothing happens, MB/s | 588, 589 | 0.19 each time |
| Leader's cores, over the handovers | 1.21, 1.05 | 0.75, 0.61, 0.60 |
| Median confirmation, ms | 607, 723 | 599, 820, 845 |
| The same with its gate, s | 4.4, 5.6 | 1.9, 3.2, 2.6 |

We expected the confirmation itself to get faster, and it did not. The leader still uses 0.4 cores when idle, with 1,024 shards reported five times a second.

**A hot record could not keep up, by arithmetic.** A group took four writes to one record, and the record was in one group at a time. Zipf's hottest key gets about
1,200 of 25,000 writes a second, so its groups had to end within 3.3 ms. A record with more than 8 writes waiting now gets a group of its own, of up to 32. The large run had this, and no
request failed before the power was cut; it was not run without. Each write is still a round of its own in the server, so one record's ceiling remains. Storing only the last of several
writes would lift it, but the user's triggers and constraints would then miss the others.

**`shape()` was an SQL function,** planned anew at each of a look's two calls. It is now PL/pgSQL, which keeps its plan. The gain was not measured.

**A look cost about 4 ms of the server's time, five times a second for each shard.** By `pg_stat_statements`, on a busy machine after cutover: 0.3 ms for each of three calls of `shape()`, 0.4 to plan
the partitions' fingerprint anew, and 0.25 for `obj_description`, which is planned anew too. A look now calls `shape()` once, or twice while a verdict stands, and plans neither. By those
figures that saves a quarter after cutover and nearly half before the verdict; it was not timed again. Looking less often would save more, but gates and readmits wait for looks.
