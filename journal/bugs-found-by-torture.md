# Bugs found by torture

`bin/torture` ran on saturated machines, most seeds on 4 cores each. One model wrote the harness, and another ran it and made these fixes.

## In the product

**A contract stalled for good, on one session.** Seed 3: `status` said `step_failed: cache lookup failed for function 17473` until the run
gave up. The code already took such errors for passing ones, since a step replaces the functions under running calls. But the server's log had
the same process id 72 times, and with verbose errors turned on in the live server it named the planner, and our look. The driver had prepared
that statement while a step replaced the functions: the analysis found the old function, waited for a table's lock, and was stored as valid
after the drop. Nothing invalidates it again, and the pool always hands a thread its last connection. Now any `XX000` evicts the connection.
`ServerTest` makes the race by hand, and failed before.

**A full disk kept a controller down.** Seeds 110 and 111: after the disk had room again, the controller refused its own snapshot as "format 0".
The file was empty. Ratis's `AtomicFileOutputStream` renames on `close`, and try-with-resources closes it after a failed write too. In seed 111 a
second controller then restarted, and all control stopped. `WholeFile` aborts instead, for the snapshot and for a run's origin (`WholeFileTest`).

**Our rehearsal made PostgreSQL's crash recovery fail.** Seed 201 killed a server during a `start`, and its recovery ended with
`could not create file "base/13573/23389": File exists`. The next start worked. A rehearsal created our unlogged `boot` table in a transaction that is
always rolled back. Our reading of the log, which we did not reproduce by hand: the abort removed the table's init fork and left its main fork, the abort's
record never reached the disk, so redo made the init fork again, and recovery then copied it onto a file that existed. That is PostgreSQL's defect,
but a planning command should not be what exposes a user's server to it. The two unlogged tables are now created logged, and made unlogged in the
round trip that commits them (`UnloggedTablesTest`). Sparing only rehearsals would have left the installs, which roll back at every lock timeout.

**A clock that was set back kept a link closed.** Seed 214: after the old store was restored, one of two links was never readmitted, and `status` blamed the
restored server. The other server's log had one lock timeout and then nothing. Its clock had been 1,539 s ahead for two seconds, and the history had exactly one
wrapped write to it that began in those seconds and was never answered. Before its commit such a write waits for unsettled records in a loop of `pg_sleep(0.001)`,
holding the fence. `pg_sleep` and all of PostgreSQL's timeouts follow the wall clock, so no limit on the server can help. The client now cancels that statement after
3 s (`UndoneReadIT`). And during a readmit, `status` names the transaction in its way before it names the refusals that follow from it.

**An agent that lost power left its sessions behind.** No check saw this: we counted sessions after the first run on separate machines. One agent's machine
had lost power three times, and three servers had 27 to 34 sessions from it, against 10 to 13 from the other. PostgreSQL asks after a silent client only after two hours, so a
machine that keeps crashing could use up `max_connections`, for the application too. Our sessions now set `tcp_keepalives_idle` to a minute (`ServerTest`).
After the same faults, no server then had more than 14 from it.

**A move's constraints were never built, and our first fix missed.** Seed 327 stayed in `BACKFILL` with "the new tables' constraints are not yet in place" and nothing
under `waiting`. Its logs were lost, so we guessed from the code: the build lock was held by a transaction with no idle limit, which a silent agent would keep. That
was a real defect (`BuilderTest`), and the holder now keeps the usual 3 s limit and is touched by a heartbeat. A deposed builder may then overlap its successor, so an
invalid leftover is renamed under the table's lock before it is dropped, or a late `DROP INDEX` could hit the finished index.

Then seed 1013 stalled in the same way, with no agent ever silent. The server's log had autovacuum skipping the table for want of its lock, and at the end just one
open transaction. Our reading: `CREATE INDEX CONCURRENTLY` was waiting for the lock's own holder. It waits for the *end* of every transaction that it finds with a
snapshot, however briefly, and the server cannot see that deadlock. We had tried to keep the holder free of snapshots. Now it looks in `pg_locks`, and
if it is awaited it commits and takes the lock again. That look keeps a snapshot, so the rare case is now the usual one. The stall was in 2 of 77 seeds before, and 0 of 100 after.

**A write was applied, and its client was told 412.** Seeds 1009 and 1017, each within 100 ms of an agent's orderly restart. `Lanes.submit` queued the write and then
asked for a thread. The stopping agent had none, and answered 503, "not applied", but a lane that was still running took the write from the queue. The router sent it
to the other agent, where its condition no longer held. An unconditional write could have been applied twice. It is now queued last (`LanesTest`).

**One broken connection spoiled a pool for good.** Seed 1042: a cutover stalled on "Transaction isolation level -1 not supported". If a pool's first connection breaks
while HikariCP asks for its isolation level, the pool tries to set -1 on every later one. Naming a level would leave session state behind a pooler, so `Pool`
replaces the spoiled one. `ServerTest` breaks that very statement, and gave the same message before.

**The example's new service never served again.** Seed 2041: after a silent crash of its store, every request routed to it got 503 after 5 s, through two later
cutovers and a contract. Its log ended with HikariCP evicting three connections twice each, so we suspected the wrapper's `Session.cut`. That was wrong: in HikariCP's source a second
eviction only logs. What mattered was missing from the log. The pool had lost about 13 of its 40 connections, and at the store's next restart it had no idle one to complain of, so it had
opened none since. One thread opens them all, and the driver waits for a login's reply for ever, whatever timeout the pool has. With no thread dump this remains our reading, but
`EnvironmentTest` falls silent during a login, and the example's pool made no second attempt in 60 s. The wrapper cannot reach that thread, and an application without the wrapper
hangs in the same way. The example now sets `socketTimeout`, as the agents always did, and the manual says to. A failing run now dumps every node's and application's threads.

**`status` listed no trouble while OpenSearch was down.** Every write of the dataset was refused, but only the index's own status said so, and the alert on stalled writes follows
the cluster's list. We found it by reading, when we wrote down for each kind of member what torture should demand of `status`. `SearchOutageIT` now asks for it too.

**A power loss just after a snapshot arrived kept a controller down.** Ratis does not sync a snapshot that it receives. See [rejoining.md](rejoining.md).

**A search cluster with an old disk was not noticed.** The promises named that as an assumption. It is now [caught up](an-index-with-an-old-disk.md), and torture deals it.

## In the harness

| Symptom | Cause | Change |
|---|---|---|
| "Two authorities for one epoch", `5` and `split-0`, in seeds 4, 116 and 117 | A router that knows a layout only from a store gives its number, as the manual says. | The checker looks the number up among the epochs at which the run's own `start` commands were accepted. Any other number is still a violation. |
| 4,057 violations of P1 after the stalled contract above | A round that stuck after its contract was checked against the old layout. | It is checked against the new one. |
| The check of searches took minutes | For each search and each write in doubt it read all of a hot key's versions. | That is worked out once for each write. |
| The harness ran out of open files on 32 cores | Behind a paused router the loads opened 256 connections for every four cores, each through a relay. | It uses at most 8 cores' worth. |
| On separate machines, OpenSearch never came back from a power loss | It writes its keystore without a sync, and our script had put its settings on the disk that loses unsynced writes. | The script keeps them elsewhere. |
| Seed 2032 crashed while it cleaned up, and gave no report | A controller's backup did not count as a fault, so it could begin after the last one, while the fleet's folder was being deleted. | It counts as one, clean-up waits for the last, and the report is printed even if clean-up fails. |
| The leave service's clients were never served again | The example's monolith had been ended, with no trace and no fault in force, on a machine that others shared. Not explained. | The timeline now names an application that has ended, with its exit code. |
| Seeds 30 to 32, run at once on 20 cores with a load average over 300, stalled on connections that timed out, and two reported `PROGRESS` before we ended them | Our reading: Linux shares the cores by session. Each member has its own, but the three harnesses shared one, and their relays are the members' network. One had 42 s of CPU in 210 s. | None in the harness. Start runs that share a machine with `setsid`. |

## An amendment that never got its lock
**Not fixed.** Seed 9761 at `bb839dcb`, in one of its two runs. `amend` of a reshard was accepted, and in the same second `agent-0` crashed with its connections left open.
For the next 110 s both links' steps on the new store failed in turn with a lock timeout, about every 2 s. A thread dump has one of them in `Regeneration.prepare`, resolving the
layout. The old stores logged no timeouts, and `status` named no transaction in the way. No write was lost.

We did not see who held the lock, because torture keeps no `pg_locks` of a stuck run. That is the first thing to add. Our guess is a session of the dead agent that
`idle_in_transaction_session_timeout` does not end, such as one that is in the middle of a message. The same seed's other run passed this point.
