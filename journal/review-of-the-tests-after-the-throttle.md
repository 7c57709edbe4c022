# Are the checks as strict after the second throttle as before it?

**Problem.** The new throttle, groups, queued index writes and the fixes for losses changed some eighty existing test files, two models, the checkers and the benchmarks.
A test that is wrong may be replaced only by one as strict. So a reader (a model) who had written none of it read the change since `f6a35705` for that alone.

**Method.** We read every change to an existing test, checker, torture rule, mutant, model row and benchmark, and the heirs of the two deleted test classes.
**No test was run**, so the verdicts come from reading. Tests in new files were not read, but for `ThrottleTest`.

## Weaker

Worst first.

| Check | What it lost | To mend it |
|---|---|---|
| Torture, an index with one layout | `SearchLoad` now searches before it reads such an index, and that search drains the queue. This is right only where no write waits. The scenarios turn it off under `when_down: wait`, and torture did not. So for two seeds in three, `TortureIT`'s among them, a write that was acknowledged too early would have gone unseen there. | Mended in `ae7ca7da`. Earlier runs did not check it. |
| `ThrottleTest.stallsThatTheCopyCausesAreSpreadOverEnoughWrites` | `PaceTest` held each of twelve windows. Its heir first held the worst window, and since `5551d3ad` leaves out the last, partial one. The benchmark's `p99_held` counts those writes, so this excuses [a real miss](second-throttle.md#what-is-left). | Spread a window's slow writes, and assert `worstWindow` again. |
| `SearchLoad.drain` | If its one search fails, a queued rebuild's layouts owe no write at all, and nothing says so. A lone layout then owes those before its last answered search. That holds for the final reading too. | Repeat the search at the final reading, and fail if none is answered. |
| `neverLearnsToExcuseWritesThatTakeSeconds` | It held a shard under 0.16 of a stream, and required the reason and the return to full speed. Its heir allows an agent one stream, and checks only the whole time. | Assert the reason, and a recovery. |
| `sizesAChunkOfTheCopySoThatAWriteCanWaitForIt` | No heir. In `Trial` no write waits for a chunk's locks, so nothing asserts that a chunk is short. | A unit test of `Pace`. |
| `SharedPaceTest` | It had 64 shards on one agent. `ThrottleTest` has at most four on one, and with 16 in all it does not check the worst shard. The one run of `peak`, on 64 shards, failed. | A case of that size. |
| `doesNotBlameItsOwnSlowWritesOnAColdStart` | No heir has slow writes that begin with the copy and then end. | Add that to `Conditions`. |
| `writesThatTheAgentNeverSeesAreHeldToo` | `5551d3ad` made the product weigh a probe by 1.5, and the model's probe 0.7 of a write. So the test cannot show that 1.5 is right. | Only `bin/bench split --load sql` can. Its worst shard had 43 ms. |
| `SearchLifecycleIT`, `IndexesTest` | They rightly no longer expect every move of an indexed dataset to be refused. But no test now has the three refusals of a move with `dataset_indexed`. The one for `when_down: wait` alone keeps that plan's promise. | A case of each in `IndexesTest`. |
| `SimulationTest` | The rare branches had to come in 200 seeds and one chosen seed, and now in up to 2,000. Every branch is still required and every seed must pass, so no promise is checked less. But a branch may become ten times rarer unnoticed. | Accepted. |
| Torture, the wallets | Half of the seeds now move them as a group, so half as many runs have records with further tables there. `TortureIT`'s seed is as before, and so tries no group. | Accepted. |
| `SearchTest` | It ignores a request's new field `sent`, on which a bookmark's safety rests. `SearchesTest` covers only the agent's half. | Assert that `sent` comes after an earlier write's bookmark. |

## Changed with the behaviour, and as strict

| Check | Why |
|---|---|
| `SearchSuspensionIT` | With no rebuild, a write no longer waits for the suspension, so three tests await it. The one with no controller now runs in a rebuild, with the same assertions. |
| `search.pml` | `P1` is skipped under `PLAIN_SQL` with `SUSPECT`, which only the new row `search-queued-suspend` combines. |
| `commit.pml`, `spec/rows`, `mutants.yaml` | Assertions and rows were only added. Four mutants follow their code to its new place or name. |
| `VitalsTest` | Three tests now have the store answer once before its silence. Two new ones hold the first call's longer limit. |
| `Retagging`, changed after [a torture run failed](bugs/checker-took-a-new-counter-for-a-tag.md) | The checker was wrong. Any two versions that it now takes for one, it took for one before, so it excuses less. A separate script read the run's 72,494 acknowledged writes of the two datasets of employees: no version came twice or out of order, and each of the 37 counters that began again was of a deleted record. |
| `RestoreAtTheEndOfAMoveTest` | A survivor that stayed closed must now get its writes. Both ways of staying closed keep a test. |
| `AmendTest` | A dropped key no longer holds up an upgrade. A dropped column does, and has the test. |
| `IndexCourierTest` | It expects a misfit to land where it expected none. |
| `StandInsTest`, `AmendIT`, `GatesIT`, `moves.yaml` | They follow new names and texts. |
| `ParcelBytesTest` | It makes the deposit first. Its bounds are the same. |
| Two checks that left `known-bugs/` | `PortGatesIT` and `GateTest` have the paused router, though with no limit of 30 s. `AddedValuesTest` has the dropped column. |

## The benchmarks

None of these is hidden, but **each breaks the comparison with earlier figures**. Compare `split` with a release by `--programs`, which gives that the same servers and plan.

| Change | Verdict |
|---|---|
| `port`'s `max_stall_ms` leaves out the waits that ended before the first handoff was ordered | Fair: no handoff can have caused them, and `clients_start_ms` has them. But the earlier 111, 176 and 492 ms include them, so a lower figure is no gain by itself. |
| The example's `record` query | Fair to the peer, whose comparison never ran it. But it is [3.0 of the 4.3 s](cheaper-verification.md) that a shard's verification gained, and a plan that keeps `jsonb_agg` gets none of that. No benchmark times that common spelling any more. |
| WAL files of 16 MB, laid beforehand | The same for every side. But by default no run makes a WAL file or meets a checkpoint, and those stalls are the throttle's hardest case. Give `--young` beside it. |
| `cost`'s `indexed_write` | It has one layout, so its write no longer waits for OpenSearch. It now measures a weaker promise. |
| `reindex --acknowledge queued` | It gives up P1's second copy, and is not the default. The report names it. |
| `reindex`'s peer, and `before_write_p99_ms` | They run with one layout, so their writes now wait for no index, while ours wait for two. That counts against us. |
| `--tuned` | Its five rungs are coarse, so the peer may be slower than it need be. A speedup over it is an upper bound. |
