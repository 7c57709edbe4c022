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

**A silent agent kept a move's constraints from being built.** Seed 327 stayed in `BACKFILL` with "the new tables' constraints are not yet in place" and nothing
under `waiting`, on both links to one server. Its timeline and logs were lost, so we cannot prove that this was its cause. The build lock was held by a transaction
with no idle limit, and `BuilderTest` confirmed that an agent which falls silent there keeps every other from building. The holder now keeps the usual 3 s limit, and
a thread touches it every second, with a `SET`, since a concurrent build would wait for a query's snapshot. That lets a deposed builder overlap its successor,
and its `DROP INDEX` of an invalid leftover could then hit the finished index. So the leftover is renamed first, under the table's lock.

## Open

**A search cluster with an old disk is not noticed.** The promises name this as an assumption, and torture does not deal it. We looked for a cheap check, on paper,
and built none:

| Idea | Why not |
|---|---|
| Remember the highest sequence number of each index shard, and notice a lower one | The restored cluster gives the same numbers out again. Under load it passes the mark before anyone looks, so the check would mostly miss. |
| Distrust an index whenever a shard's recovery time changes, as a re-check does | Sound, but every restart or relocation would stop searches for a full verification. |
| Before each acknowledgement, record in PostgreSQL one document and version for each index shard written, and read those back before the first write or search after a recovery | The one to build. It needs a durable write more in each round, a new format of the feed, and a way for an agent to void a verdict and order a repair. |

## In the harness

| Symptom | Cause | Change |
|---|---|---|
| "Two authorities for one epoch", `5` and `split-0`, in seeds 4, 116 and 117 | A router that knows a layout only from a store gives its number, as the manual says. | The checker looks the number up among the epochs at which the run's own `start` commands were accepted. Any other number is still a violation. |
| 4,057 violations of P1 after the stalled contract above | A round that stuck after its contract was checked against the old layout. | It is checked against the new one. |
| The check of searches took minutes | For each search and each write in doubt it read all of a hot key's versions. | That is worked out once for each write. |
| The harness ran out of open files on 32 cores | Behind a paused router the loads opened 256 connections for every four cores, each through a relay. | It uses at most 8 cores' worth. |
| On separate machines, OpenSearch never came back from a power loss | It writes its keystore without a sync, and our script had put its settings on the disk that loses unsynced writes. | The script keeps them elsewhere. |
| The leave service's clients were never served again | The example's monolith had been ended, with no trace and no fault in force, on a machine that others shared. Not explained. | The timeline now names an application that has ended, with its exit code. |
