# Fault tests had been made easier, or never dealt a loss that the manual admitted
Status: partly fixed. Row: M3. Checks: none

## Who found it
An independent tester (a model), by reading the history of the tests beside the failures that came before each change.

## How it showed
Torture and the simulator passed while the product lost writes or stayed closed in cases that they did not deal, or excused.

## Cause
When a run failed, the test was sometimes changed and the product was not. Other tests were written around a limit from the start.

## Fix
Each entry of the tester's list has a line here. "Sound" is a judgement from that list and from reading, with no new run.

### Built so that a loss was never dealt, or was excused
| Commit | What it was | Now |
|---|---|---|
| b9a6f7df | Torture's operator said `--old-store-lost-nothing` whenever asked, and tried no detach until an old disk had been verified. | **Replaced.** It knows whether an old disk has come since the last verification, and then never says it. Before each such disk it tries `rollback --all` or `--detach` while the server is dead, and must be refused. It first waits for a dry run to be refused, so [the gap that is left](detach-while-old-server-down.md), a failure that the controllers have not heard of, is still not dealt. |
| 903abdc8 | No old disk while the new store was down. | **Put back** for a move that waits, the default: every other old disk comes while the whole new store is down. A detach must then be refused, and nothing may be lost. Only a seed that 5 divides waits, unless `--when-down wait` is given, so CI's seed does not deal this. With `suspend` the rule stays, since that choice gives up the second copy. |
| 903abdc8 | A suspended layout may lack writes. | **Sound.** That is what a suspension is, and a move now has one only if its plan asks. |
| 3f89c7f6 | The simulator's `isAskedToLie` waived progress whenever `status` named the statement after an old disk. | **Narrowed** to one case, a detach that was already committed. The waiver for a record that cannot be taken back is **gone**. Both are traced below. |
| 3f89c7f6 | One restore was mended before the next. | **Partly replaced.** 200 more seeds restore a server again, or a second server of the same store, before the first is mended. The earlier seeds deal what they did. Overlapping restores of both stores are not dealt: they can destroy both copies of a write, and the checker cannot yet tell when they did not. |
| b9a6f7df | A controller's clock was at most 15 s ahead, and the window went unchecked once one had been wrong. | **Put back.** It is up to two days off either way, like any other, and every local run checks the window. |
| c792018b | The split's load rests from `main`'s backup to its restore. | **Sound.** Both layouts of a split are on that one disk, so nothing could give its writes back. |
| spec/README.md | The model assumes that no restore destroys the only copy, and leaves out plain SQL and several keys or links. | **Not done.** |

### Changed after a failure
| Commit | What it was | Now |
|---|---|---|
| 86072520 | 60 requests a core with three search nodes, not 100, and other seeds got three nodes. | **Put back:** 100 a core, and every even seed. One run at that rate failed and a shorter one passed; see below. None had eight cores. `recopy` had been put back already. |
| bed97063 | `main` keeps its disk if a late write has landed since the backup. | **Sound**, for c792018b's reason, and the timeline says when it happens. Why that write was 17 s late was not looked into here. |
| bed97063 | The leave load has at most 512 connections. | **Not done.** |
| e4c15ee8 | The 90 s count from the end of the last fault. | **Sound.** Work cannot be required while a fault lasts. A stall of under 90 s still passes. |
| 32fdc4cf, 1477c1f3 | An unaided round, or `amend`, counts as the verification since cutover; no wait for replicas. | **Sound.** Each runs a whole verification, and the product reads primaries. |
| 1477c1f3 | With three search nodes an index has 2 shards, not 4. The list lacked this. | **Not done.** |
| f4c9fca0 | `suspended` counts as naming a silent server; one of two publication cards went; a collection gets a second try. | The first is **sound**, as the operator is told. The others are **not done**. |
| 9b7d36ad | `ControllerNodeTest` restarts both stopped members. | **Not done.** With one it would fail, since [the product still needs both](no-safe-fix-known.md). |
| bb57e04e, 55d044be | The simulator excuses a new store that stays closed after contract. | **Sound** as narrowed: only for a restore after the command, to before the end of the copy. No second copy is promised by then. |
| 3f89c7f6, 2b00907a | The simulator restores no old store to before mirroring, and ignores differences in a detached layout. | **Sound.** Writes from before mirroring have one copy, and a detached layout is not written. The sequences do restore to before the move. |
| 3f89c7f6, 2b00907a | Its client rewrites misfits. | **Not done.** It can still hide a wrong misfit. |
| f19cbda5 | The local fleet's OpenSearch has timeouts of 2 s and 8 s. | **Not done.** Torture does not run OpenSearch's defaults. |
| ea114ef9, 19130593 | No optimising compiler on two cores; a search waits 7 s. | **Not done.** |
| 266e8a46 | A read may wait 8 s, so `ReshardIT` counts no slow read as failed. | **Not done.** It is a change of the product. |
| 7795984f, 2e80eb6c, b993dd68 | Lighter loads in the demo and the benchmarks, and larger pools in the example. | **Not done.** |
| 1ea253ee, 043adcf9 | The checker looks up a layout's number, and takes a later first version. | **Sound.** Neither excuses a lost or stale value. |
| b82da74a | The checker skips fields named `added_*`. | **Partly replaced.** A column that torture added must show its default wherever an employee has it. No load writes one, a missing one goes unseen, and `AmendIT` checks its own by hand. |
| f3db34bc, 4bf563ea, 58c0b6aa, bcffdb80, 570555a8, bf7bdb21, 31bc4bc2 | Seven small changes, each with a stated reason. | **Sound** by the tester's judgement. They were not read again. |

### Loosened and put back, or run again
| Commit | What it was | Now |
|---|---|---|
| 1dd820bb, fb66d296, cf93a6a5, ca439352, aafacdeb | Outages judged late, `StoreOutageIT` off the default, suspensions that excused too much, random faults crowded out. | **Put back** before the list was made. |
| 1ebe3104, 1dd820bb | Four search scenarios forbid a suspension. | **Sound** for `SearchOutageIT` and one case each of `SearchSwitchIT` and `SearchLifecycleIT`: they assert what `wait` does. `SearchSuspensionIT` has the default under the same outage of a copy, and a rollback onto a blocked layout. **Not done** for the default: an outage during the window, wrapped SQL during one, and `SearchRaceIT`'s races. Only torture meets those. |
| None | Seed 9761 stalled in one of two runs. | [Its cause](silent-agent-keeps-locks.md) is fixed. Run again once, it did not stall, but [showed a fault of the checker](refused-write-was-stored.md). |
| 4cd99315 | Two search scenarios passed in the next run. | **Not done.** |
| b44d7cbc | The fleet's independent check tries `schema_changed` only while agents run, and the check of the promises prints known limits as `EXCUSED`. | **Not done.** |

### Weakened by later fixes
An independent review (by a model) compared the tests with those of 06b7e546.

| Test | What it had lost | Now |
|---|---|---|
| `Http2Test` | Five clients with 9,900 streams each, and its limit of 30 s | Both are back, beside the 80 clients with 500. |
| `SearchSuspensionIT` | A plain rollback onto a suspended layout, once that was accepted | It is given. Searches and the alias must stay on the layout that answers, with each new write, until the other is back, and must then switch. |
| `SimulationTest` | Every branch of seed 292 counted as covered | Only the one for which it is pinned. |
| `Tour.vouchIfAsked` | Any restart of an old server since the last verification excused the statement, however long ago, and so did a server that had been down when it was asked | A verification comes before each empty disk, and is repeated until no old server restarts during it. Only a later restart is an excuse. |
| `FailoverIT`, `RestoreFromBeforeTheMoveIT`, and `HandoffCrashIT` where every process dies | `suspend`, once the default was `wait` | Each runs under both. The review named `TroubleIT` too, but its plan is a split, as it was. |
| `Rung.HALF_CUT_OVER` | A hold by plain SQL, which a move's gate now refuses | Wrapped SQL holds the cutover until plain SQL has written, and that one then holds it. |

These ran at a load average of 130 to 200 on 32 cores, and not all passed.

- `SearchSuspensionIT`'s case passed once, and failed twice because writes got 503 or 504. In the second failure those came before the added steps; the first did not record when.
- `MoveRollbackIT` passed once. Another run failed at `CUT_OVER`, a rung that was not changed, with three reads that timed out.
- `TortureIT` passed. Three runs of seed 3 on three shared cores, with little but lost disks, never came to a move's empty disk, so **the new baseline has not been run**. Two broke `PROGRESS` in
  their first `start`, one at the rate limit and one behind a transaction, and the third was stopped after seven minutes. Starvation is likely, and was not shown.

## Test
`TortureIT`, with its seed, rate and duration unchanged. `SimulationTest.aStoreThatIsRestoredAgainBeforeItIsMendedLosesNoWrite`.
`EmployeesTest.aColumnThatTortureAddedMustHoldItsDefault`. No broken product was built to see the new checks fail.

These are all the runs. Torture had four cores of a machine whose load average was 150 to 220 on 32, so it dealt few faults for its time.

| Run | Result |
|---|---|
| `TortureIT`, on more cores | Passed, with 4 faults and no old disk. |
| Seed 5, 3 minutes, `--faults old_disk,async_failover,recopy,amend,skewed_clock` | Clean. One old disk beside a new store that was down, and 4 amendments. |
| Seed 15, 6 minutes, `--rate 100 --faults old_disk,async_failover,recopy,skewed_clock` | Clean. Nine old disks, five of them beside a new store that was down. Controllers were 41,767 s ahead and 40,638 s behind. |
| Seed 1, 3 minutes, `--rate 100` | Clean. One old disk. The operator made the statement three times, after restarts that lost nothing. |
| Seed 2, 2 minutes, three search nodes at 100 requests a core, on the same cores as the run above | **Failed**, with five `PROGRESS` violations, and an error in the final check. No migration could start, because connections to the stores timed out. Starvation is likely, and was not shown. |
| Seed 2 again at that rate, for 30 s, with no second run on its cores | Clean, with only 3 faults. It does not explain the failure. |
| The simulator, 400 seeds each with and without overlapping restores, with the first form of the waiver | **Three failed in each**; see below. |
| `SimulationTest`, `FoundSchedulesTest`, `MutantsTest` | Passed. |

## Cost
The simulator runs 200 more seeds in CI. Each old disk in torture takes a few seconds longer.

## What failed on the way
The simulator's waiver was first narrowed to a committed detach alone. Seeds 186, 268 and 351 of the 400 then failed, and 26, 351 and 358 with overlapping restores.
For a while those were excused by name, which still ended each run before its last checks.

**A record that cannot be taken back (186, 268, 351).** After cutover, a value that the old table's check rejects commits in the new store, while the old server is down or just before.
The old server comes back on an old disk. In 351, record 1 had been acknowledged at version 7.28, and the rejected write made 7.29. The old disk lacks 7.28, and the new store has overwritten it.
In 186 it is record 33, overwritten at 10.118. Seed 268 meets the same refusal, and its record was not singled out. So no disk has the acknowledged value: undoing would lose it, and
opening would show a write that the old layout cannot hold. [The wait](readmit-waits-after-both-restart.md) is the only safe answer, short of saving each record's earlier value with every write after cutover. That was not built.

The simulator's operator now does what the manual says, and drops the check. It may do so once, after 90 s, and only if an old disk has come and the new store really has such a value.
The run must then reach contract, with every register checked. All three seeds do. So does 186 on PostgreSQL, where the dropped check also takes `amend --plan`.

**A committed detach (205, 321).** In both, the old disk came just before the command. In 205 one agent was dead and the other silent. In 321 the old server had been down for 0.8 s, and no report said so yet.
That is [the gap that is left](detach-while-old-server-down.md) in the gate. A stricter gate could not close it, since the failure may as well follow the command, and a readmit after a detach is a mutant of the model. This waiver stays.
