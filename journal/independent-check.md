# The independent fault check

A model that had not written the code did this check, with a harness that is not part of the repository: one Python script with its
own clients, fault injector and checker, which shares nothing with `lab/`. The same model then made the three fixes below.

## The promises, and how each was checked

| Promise | Stated in | Rule applied to the record |
|---|---|---|
| P1: no acknowledged write is lost or reverted, in either layout | architecture | Reads through routers, of the old tables and of the new ones all belong to one history for each key. It ends with a read of every key. One statement compares the whole of both layouts about once a second, from each verdict on. |
| P2, P3: keys are linearizable | architecture | A search for a legal order, for each key. A write with an unknown outcome may land at any later time, or never. |
| A 4xx, a 503 or a failed transaction is not applied | record API | Its value is never read. |
| Conditions hold in the write's transaction | record API | Each 412, 404, 200 and 201 must fit the legal order. |
| A batch is all or nothing | record API | Two keys that only batches write are always equal. A batch's middle states, and one whose last condition is false, never show. |
| A version only grows | record API | It never falls, and never names two contents, across crashes too. |
| A listing shows each lasting record once | record API | Checked on every full listing. Its rows also count as reads. |
| P4: a stale epoch is rejected | architecture | A client sends agents writes at epochs that the key has left. None is served or seen. A key's epoch never falls. |
| P4: gates | controllers | Seven commands must be refused, each with its own code: `not_copied`, `misfits`, `not_cut_over`, `not_verified_since_cutover`, `not_approved`, `router_unconfirmed`, `contracted`. |
| A finished cutover or rollback has taken effect | commands | Every reply until the next one names that layout. |
| New tables are closed until a full cutover, and after `rollback --close` | plans | No SQL write to them commits then. |
| A migration fails no valid write; verification raises no false alarm | plans | No other 4xx, no lasting refusal of SQL, no `differences` and no `verdict_void`. |
| P5: control is linearizable, and a command acts at most once | controllers | All three controllers are polled. The audit log is never rewritten or shorter, holds each confirmed command once, and `status` is never behind a finished command. |
| Work resumes unaided | architecture | Each step ends within 90 s, with no help but `up` and repeating the command. At the end every router serves every shard. |

## Method

Each run starts a local fleet of 3 controllers, 2 agents, 3 routers and 2 shards, with 6,000 records. Twelve HTTP clients and eight SQL
clients, at three isolation levels, send 45% of their requests to six keys. Every write carries a value of its own.

The job: start paused, a slow copy, canary, cutover, rollback, `rollback --all`, a fresh start with a misfit, its correction, three more
cutovers with rollbacks between them, verify, approve and contract. It takes two to three minutes.

| Node | Faults |
|---|---|
| Controllers | The leader killed or paused; a majority paused; all killed |
| Agents | One or both killed; one paused briefly, and for 45 s and 15 s while the job moves on |
| Routers | Killed or paused; one sleeps through the last cutover |
| PostgreSQL | The whole server, the postmaster alone or one backend killed; the server paused |
| Everything | Killed at once, during a cutover |

About half of the faults are aimed at a step: as its command runs, just after its commit, or when a fence first moves. The rest come at
random, and they overlap. The seed fixes the choices, but not the timing.

After each run, 15 violations are planted in the record one at a time, such as a stale read, a lost write, an applied 503, half a batch,
an open gate and a lost command. The run passes only if the matching rule reports each.

## Results

The first two runs (seed 1 on Quillmark, seed 2 on parcels) **failed**, on findings 1 and 2. After the fixes, seeds 1 to 12 passed, odd
ones on Quillmark and even ones on parcels. Seeds 11 and 12 ran on PostgreSQL 18.6, the others on 15.18.

| Over those 12 runs | |
|---|---|
| HTTP operations by key; listed rows and final checks for absence | 475,432; 925,936 |
| SQL operations | 290,932 |
| Writes acknowledged; with an unknown outcome | 291,757; 1,031 |
| Writes at a stale epoch | 7,225: 5,259 answered as stale, the rest failed or got no reply |
| Comparisons of both layouts; reads of the control state | 3,192; 10,757 |
| Operator commands | 327 |
| Faults | 391, of which 201 aimed |
| Violations | 0 |
| Planted violations caught | 180 of 180 |
| Longest time without a routed write on a shard | 17.5 s, after everything was killed, on a machine with a load average of up to 79 |

## Findings

| | Symptom | Cause | Now |
|---|---|---|---|
| 1 | Eleven SQL writes to the new tables were acknowledged during expand, and lost. One more in Quillmark left a record without its history. This broke P1. | Expand is two transactions, and only the second closed the new tables. | The first closes them. `MigrationTest` stops expand between the two. |
| 2 | The fleet stayed down for three minutes. | The controllers were killed while `up` waited for an agent. It did not restart them, and its lock kept out the next `up`. | `up` keeps the controllers running while it waits. Tested in `FleetTest`. |
| 3 | With a shard down, `status` said 2,917 of 2,917 records copied, where there were 5,842. | The agent reported zeros for a shard that it could not reach. | It keeps the last figures. Tested in `CrashIT`. An agent that has never seen the shard still reports zeros. |
| 4 | The controllers' page said that only control steps wait while all are down. | A shard, agent or router that restarts meanwhile waits too. | The page says so. |

Seen, and left as they are:

- Just after a readmit, `contract` is refused with `router_unconfirmed` and "restart it or retire it", for healthy routers that confirm
  within seconds.
- `start` with a shard down advises checking the URL and the password, and exits 3.
- `status` gives `contract` as the next command while `router_unconfirmed` blocks it.
- A readmit that waits for a transaction advises `rollback --cancel-blockers`, though nobody asked for a rollback.
- `total_records` leaves out a shard that has not begun its copy, so the percentage can fall. After contract the counts are 0.

The harness had two mistakes of its own. It sent Quillmark batches over two keys, which that placement rightly refuses. And in seeds 1
to 4 any refusal counted as a gate's, so seed 3 never reached the misfit gate; from seed 5 on, the refusal must carry the expected code.

## Not covered

Network partitions other than pauses; loss of power, since a killed process keeps the page cache; old or empty disks, which the docs
exclude; replicas; `repair`, `release`, `pause` and `routers retire`; the gates `window_open`, `old_layout_written` and `dependents`. No
command in the passing runs ended with an unknown outcome (exit 5).

## Repeats

Seeds 21 to 23 (23 on PostgreSQL 18) passed at `d0a4156`. Seeds 24 and 25 passed at `043aa48`, after the last change to the product.
Together they had 117,868 acknowledged writes and 155 faults, with no violation, and caught all 75 planted ones.

## On separate machines

One further run, at `d0a4156`, was written by the model that wrote the store, so it is not independent. Three virtual machines each ran a
controller, an agent, a router and a shard of 20,000 records, and a fourth ran 12 HTTP clients. Through the copy, 16 cutovers and 15
rollbacks, there were 7 partitions of 6 s (4 of them one-way) and 5 power cuts of all three machines at once, which dropped unsynced writes.

Each key had one client, so a read had to give its last acknowledged value or one with an unknown outcome. Of 61,475 acknowledged writes
none was lost, none of 40,618 reads was stale, both layouts ended equal, and contract passed. This checker was not shown a planted fault.

## Moves between stores

Another model that had not written the code did this part, with a second script that reuses the first one's clients and its search for a
legal order. Wrapped SQL goes through the real Java client. The same model made fixes 1 to 3 below.

| Promise | Stated in | Rule applied to the record |
|---|---|---|
| P1: a write is in both stores before it is acknowledged | moves | Six writers look into both stores after each acknowledgement. Restores and detaches then take one copy away. |
| P1 to P3 through handoffs, readmits, detach, re-attach, `rollback --all` and contract | architecture | HTTP, wrapped SQL, unwrapped writes before cutover, lists and a last read of the new store form one linearizable history for each key. |
| A 4xx, a 503, and every SQLSTATE but `08007` mean "not applied" | record API, client | The value is never read. No other SQLSTATE than the manual's appears. |
| A write that the old store rejects is undone, and never read | moves | Some writes name a missing row of a table that stays. None shows after a 422, and none is acknowledged unless another write replaced it in flight. |
| Conditions, batches, transactions, versions and lists | record API | As in one database. |
| No sequence value is given out twice | plans | Acknowledged ids are distinct, and each is in every later listing. |
| P4: a stale epoch is rejected, and unwrapped SQL cannot write the new store before contract | moves | A client replays old routes to the agents, and another tries plain SQL throughout. |
| A finished handoff or detach has taken effect | commands | Replies name that store until the next one. |
| Gates | moves | `unwrapped_writers`, `contracted`, and in about half of the runs `old_store_restarted`, must each refuse. |
| P5, and no false alarm | architecture | The audit log is never rewritten, `status` never goes back, and `verify` finds no differences. |
| Work resumes unaided | moves | Each step ends, and each link takes a write after each restore, within 60 s. |

**Method.** A fleet has 3 controllers, 3 agents and 2 routers, and reshards 6,000 records of two tables from 2 servers to 3, or in
another shape. About 35 clients run throughout. The job has some ten cutovers and canaries, three rollbacks, one or two detaches with the new store
paused or killed and back later, a re-attach, `rollback --all`, a second move and contract. Nodes are killed and paused at random, when
a fence first moves, and while a readmit reconciles. Three times an agent sleeps for 10 to 60 s or more, and wakes many orders later. About six
times a server is put back to a copy of its disk, which may be from before the move, but only while the other store holds
everything. The operator restarts what died, repeats commands, and follows the manual's advice in findings 5 and 6. A clean
record must then fail on each of 15 planted violations.

**Results.** The first runs of seeds 1 to 5 all **failed**: seeds 2 to 5 on findings 1 to 3, and seed 1 on finding 5 and on an SQL
driver of the harness that did not compile. The job grew during those runs. Nine later runs passed:

| Code | Seeds (2 shards to 3 unless noted) |
|---|---|
| With fixes 1 and 2 | 1, 2, 3 (1 to 1), 4, 5 |
| With fix 3 too | 5, 6 |
| With fix 6 too, at `099274f` | 7 (1 to 1), 8 |

| Over those nine runs | |
|---|---|
| HTTP operations by key; wrapped transactions, and inserts with generated ids; unwrapped ones | 550,545; 138,125 and 34,086; 20,410 |
| Writes acknowledged; sent at a stale epoch | 319,407; 7,889 |
| Looks into both stores; full listings | 73,787; 242 |
| Faults | 491, of which 163 aimed and 55 restores |
| Violations; planted ones caught | 0; 135 of 135 |
| Longest time without a routed write on a link | 38 s |

Other work shared the machine, at load averages of 60 to 280 on 32 cores, so these runs took 273 to 758 s. Earlier and slightly shorter
ones took about 160 s at a load near 60.

| | Symptom | Cause | Now |
|---|---|---|---|
| 1 | Seeds 2 and 4: 278 and 213 acknowledged ids were given out twice after `rollback --all`. | [Both old shards jumped to one place](sequences-across-stores.md). Reading that code showed two more ways to repeat an id. | Fixed. `SequencesAfterRollbackIT` |
| 2 | Seeds 3 and 4: a wrapped transaction that only read returned a write that got 422. This broke linearizability. | Above READ COMMITTED, `begin` locked a fence row. That gave the reader a transaction id, so it was settled as a writer. | The first write takes the lock. `UndoneReadIT` |
| 3 | Seed 5: a wrapped insert was acknowledged with one copy and a used id, and `verify` then found a difference. This broke P1. | The old store was restored to before the move, so it gave no ticket, and the application reached it before an agent did. | `begin` waits for the readmit, outside a move too. `RestoreFromBeforeTheMoveIT` |
| 4 | Up to five valid writes in a run got 422, and up to five that break the foreign key were acknowledged. | A record settles at its latest version. | The manual says so. |
| 5 | Seed 1: an old server was killed during `rollback --all`. Its links stayed closed, though both stores were healthy. | A committed detach cannot be taken back, and the old server's new run is not trusted. | It needs `--old-store-lost-nothing`, which loses writes if the disk is old. |
| 6 | In 6 of the 12 runs before its fix, a link waited at `cannot take back record`. | A write that breaks the foreign key was in flight when the old server restarted, and might have been acknowledged. | The store's author changed the rule, so such a write is undone. Neither run since has waited. The wait remains if both stores restart. |

Seed 5 passed once without the third fix, because the agents woke before the server was up. They now stay paused until after it is.

Not covered: service routes, a move that reshapes its tables, misfits in the new store, `detach_after`, a full or read-only store,
partitions other than pauses, loss of power, and PostgreSQL 18.

## Repeats once search indexes had been added

The checks of the split and of a move each ran once more, with a new seed, at `9ed8117`: 31 and 36 faults, 22,927 and 27,094 acknowledged
writes, and no violation. So did [that of search](independent-check-of-search.md), with 17 faults.
