# Dealing faults to a real fleet

**The problem.** The promises must hold when machines fail in the middle of a step. A step lasts milliseconds, so random faults rarely meet one. The product may
ship no hook, and the run must need no root.

| Need | Chosen | Why |
|---|---|---|
| Partitions, clocks and full disks on one machine | A preloaded library turns each process's connections to relays of its own, shifts its clock and fails its writes | Namespaces and mounts need root |
| Aim at a step | The relays read the wire for the step's SQL or command, and hold that message while the fault lands | No hook. The price is a fleet without TLS, and a list of words that must follow the SQL; `faults_by_step` shows when one no longer matches |
| Tell a stall from a hang | After 25 s the faults stop | Otherwise a later restart cures it. The session that stalled a contract for good would have gone at the next restart of its agent or server |

**What it found** is in [bugs-found-by-torture.md](bugs-found-by-torture.md). The five bugs that were fixed cost progress. None lost a write or gave a wrong answer.
Each lay in how PostgreSQL, Ratis or TCP really behave.

**Cost.** On 4 cores a seed the machines were saturated at 300 requests a second as at 700, so for a count of operations the higher rate is cheaper.

## Can it fail?

We applied ten entries of `simulator/mutants.yaml` to the built jars, one at a time, and ran seed 1 for 90 s at 300 requests a second.

| Rule removed | Violations | Of |
|---|---|---|
| `write-fence` | 103 | P1, P2, P4 |
| `split-copy` | 1 | P1 |
| `move-copy` | 56 | P2 |
| `settled-writes` | 29 | P1, P2 |
| `reconcile-new` | 987 | P1, P2 |
| `search-refresh` | 4,899 | P2 |
| `log-reads` | 31 | P5 |
| `reconcile-old` | **0** | |
| `gate-routers` | **0**, also with seed 2 for 150 s | |
| `handoff-drain` | **0**, also with seed 2 for 150 s | |

The misses changed the harness. The router gate matters only if one router stays behind from a cutover until its contract, so a router is now stranded before one contract
in four. A store's disk is now lost in 5 of 15 random steps, where it was 2 of 12. With that, seed 1 for 150 s found 2 violations of P4 without the router gate. Without
`reconcile-old` it again found none.

That miss was not the checker's. The rule matters only when a move's *old* store loses writes. The victim was drawn from a list that left out `main`, the extraction's first old store, and the report did not
say which store had been struck, so a seed could pass with the case never dealt. Half of the lost disks are now the old store's, and `faults_by_step` counts them. With `--faults old_disk`,
seed 1 for 60 s dealt one, and found 163 violations without `reconcile-old`.

Without `handoff-drain`, seed 1 for 60 s with `--faults delay` again found none, in 10 cutovers and 8 rollbacks. The drain after a handoff's close carries only writes that nobody has been told of or has
read. One that is left behind ends with 504, and a write with an unknown outcome may take effect late or never, so the history is a legal one. A checker of the promises must pass it. We leave that rule to the simulator,
which looks inside the stores.

## Failover, the main store's disk, and `status`

| Need | Chosen | Why not otherwise |
|---|---|---|
| A failover under the checker | The standby is restarted at the dead primary's address, and promoted there | With an address of its own, every relay, pool and direct reading would have to follow it. `FailoverIT` covers lists of hosts and `readdress`. This way also shows clients a read-only server, whose start time does not change when it is promoted. |
| An old disk for `main` | The split's load and steps rest from backup to restore, while the extraction goes on | A restore loses the same writes from both layouts of a split, which the promises allow. A checker that excused those would excuse real losses too. |
| `status` during a fault | The fault lasts until it is named | A deadline within a fault of 4 s would fail on a loaded machine, and another fault may have stopped control. |

## Runs on commit 30d27ea

| Run | Result |
|---|---|
| Seeds 300 to 329, `--duration 120s --rate 700`, 4 cores each | 27 passed. Seed 327 [stalled](bugs-found-by-torture.md#in-the-product). Two were stopped by us while still contracting, on a slow machine. The 28 that ended had 3.1 million operations and 717 faults, and no violation of P1 to P5. |
| 15 virtual machines, TLS between nodes, seed 1 for 330 s at 300 requests a second | No violation in 103,792 operations, 114 cutovers, 96 rollbacks and 29 contracts. The 40 faults were 19 power losses that dropped unsynced writes (5 of all controllers at once), 13 partitions, 3 pauses and 5 spells of delay and loss. |

## Runs on commit 9452d98

Of seeds 1000 to 1099, run as above, 49 ended, with 5,429,064 operations and 1,253 faults. Four failed: 1009 and 1017 broke P1 (1017 also P2), and 1013 and 1042 stalled.
We then stopped the other 51, of which one had not begun, to spend the machines on the fixed code. None of those had logged a violation yet.
[The last long runs](last-long-runs.md) came after the fixes, on fresh seeds.

## Widening it to the database's everyday life

Every seed passed while `bf7bdb2` lost writes, because nothing altered a table, swept, copied afresh or published.

| Need | Chosen | Why not otherwise |
|---|---|---|
| Sweeps, which are a day apart | The agents' clocks skip days. What left the version tables is counted. | A setting would ship a hook, and a count of calls would not show that anything was deleted. |
| A standby at another address | The relays answer at a second loopback address, and refuse at the first. | The applications and the checker keep theirs, so only the product has to follow. |
| An asynchronous standby | An old disk is started as a standby, and promoted. | It is what such a standby holds, and the move's other store accounts for the loss. |
| Lost writes under an index | A few records outside every history are written after the backup. A search must then agree with a read by key. | Excusing lost writes in the histories would excuse real losses too. |
| An old disk during a suspension | The server is killed, and keeps its own disk if `status` then shows one. | The same. So a restore while the old store has the only copy is not dealt. |

**It has teeth.** On `2c34f8f`, whose product behaves as `bf7bdb2` does, three runs found: a search that showed writes which a restored shard had lost; a deleted record that
came back after a recopy and a restore; a grant that contract undid; a move that a publication stopped; and an index that did not follow `readdress`. None of them caught a rewritten
table being read as empty, though one dealt six rewrites, so that rests on its own tests.

**On the mended product** it found that an old store on the disk of a removed move stayed closed for good (`RemovedMoveRestoreTest`), and that `status` did not name the server
for which a store was suspended.

**The harness was wrong once.** In seed 113 of `bd6e04c`, one record had a new version and the same content after `main` was restored. A `PATCH` of it had ended with 504, and
its router was then killed. Two searches after the backup showed the patched record, and those after the restore did not. So the write had landed over 17 s late, which a 504
allows, and the restore destroyed its only copy. The record then got a version above the index's, as designed. We did not find where the write had waited.

To excuse such a version would weaken the checker, and to wait longer before the backup would only make it rarer. So the harness compares the employees' version rows before
the backup and before the restore, and leaves the disk alone if one is new. The checker is unchanged.
