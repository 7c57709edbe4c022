# The last checks of 0.6

A model that wrote none of the code ran these checks and read the changed tests. The machine has 32 cores, and a whole CI and other work shared it, at a load average of 100 to 300.

## On ba24b381

### Promises under faults

The independent testers' checks of the promises ran on 16 cores for 17 minutes, from the fresh seed 51836042. Every promise that was reached held.

| Run | Seed | Writes | Reads | Faults | Broken promises |
|---|---|---|---|---|---|
| Split | 51836042 | 46,257 | 177,525 | 45 | 0 |
| Move that waits for its stores | 51836043 | 35,132 | 111,034 | 22 | 0 |
| Search | 51836044 | 37,602 | 152,510 | 11 | 0 |
| Split that swaps names | 51836045 | 40,651 | 157,058 | 31 | 0 |
| A move's restores, one at a time | 51836042 | | | 13 lost disks in 30 steps | 0 |

Each of the first four also found all 29 faults that it planted in a copy of its record. No run reached D30 (every controller down), and these checks do not cover most of the D rows.
The checker excused what the documents allow: W1 2,132 times, W2 213, W3 261, W11 1,313, W12 6 and W17 764. W3, and one case of W2, are acknowledged writes that a restore lost.

### Transactions through the SQL port

The independent testers' checks of transactions dealt faults for 4 minutes a run. One of the four failed.

| Kind | Seed | Commits | Rounds of faults | Result |
|---|---|---|---|---|
| A whole database | 45438185 | 6,442 | 11 | **Failed.** 4 of 2,163 readings of the tables' invariants were wrong. |
| A listed group | 17587687 | 6,394 | 13 | Passed |
| An indexed dataset | 87651163 | 4,392 | 15 | Passed |
| A queued rebuild | 43704625 | 6,455 | 19 | Passed |

The four readings were direct reads of the new store before a cutover, in the second after it had come back on an earlier disk and writes had resumed.
No acknowledged write was lost, and the port gave no wrong answer. It is the product's fault, and it repeats. Three more runs, with a copy of the check that restores the first backup each time and also compares the stores, all failed:

| Commit | Faults | Wrong readings |
|---|---|---|
| ba24b381 | The new store's empty disk, then its earlier disks | 2 of 1,675 |
| ba24b381 | The new store's earlier disks | 7 of 1,808 |
| d2d88245 | The same | 11 of 1,596 |

During the catch-up, records that have traded unique values become misfits: `status` named about 20, with "duplicate key". Writes are acknowledged meanwhile, so those records have one good copy.
The likely cause is that the catch-up goes in parts. They mended unaided, and each run ended with equal stores. That breaks D15 (no false alarm) and D87 (whole or not at all). It is not fixed, and the README now lists it.

### Torture

Four fresh seeds fitted, of the 20 that were the aim. Each had 2 minutes of faults, with cuts available, on 8 cores. **All four failed.** The load average was 150 to 300, and the three runs above shared these cores with the first two seeds.
So few faults were dealt that the runs show little.

| Seed | Operations | Faults | Violations |
|---|---|---|---|
| 15713338 | 259,443 | 1 | 1 of progress: a `start` took over 90 s |
| 96480216 | 311,852 | 3 | 4 of progress, all in `start` |
| 57022269 | 185,361 | 3 | 2 of progress in `start`, and 6 of P1 |
| 31570645 | 184,358 | 5 | 1 of progress in `start` |

The six of P1 are the harness's. An agent was killed while it tried a plan, and left its scratch index, as the manual says it may. `SearchLoad.checkpoint` took that index for a second layout.
So after contract it read the index without searching first, and demanded the writes of the last 50 ms, which do not wait for an index then. None of the run's 8,328 searches was wrong. This comes from the logs and the code, and was not provoked again. b75d3efb mends the count.

In seed 96480216 one `start` was also refused with `bad_sql`, though its plan was good and was accepted later. The old store had logged "could not open relation with OID" two seconds before. It was not followed up.

## On b7c3366f

### Checks of single bugs

The independent testers' checks ran on 4 cores each, five at a time for the four parts. None failed, so none was run twice.

| Part of the list of bugs | Passed |
|---|---|
| L | 48 of 48 |
| A | 31 of 31 |
| R and V | 27 of 27 |
| Others, drawn at random from nine families | 8 of 8 |

### The same torture seeds again

Each seed that had failed was run once more, to tell load from a bug. The load average was still 130 to 180, and the commit differs, so a pass does not undo the failure above.

| Seed | Operations | Faults | Result |
|---|---|---|---|
| 15713338 | 205,885 | 9 | Passed |
| 96480216 | 168,655 | 4 | **Failed,** with 1 violation of progress: a move's `start` was verified 8 s after the limit |
| 57022269 | 178,907 | 13 | Passed |
| 31570645 | 207,631 | 15 | Passed |

So five of the eight torture runs failed, with nine violations of progress between them. In eight, the history shows the migration verified unaided, at most 76 s after the limit.
In the ninth, `start` was refused until the limit. That points to load, but no run on a quiet machine confirms it.

## Not run

- 237 of the 351 checks of single bugs, for lack of time. Among them is `scale-reshard-links-cost`, which was left out on purpose: it had failed on d2d88245, on a ratio of CPU time under load.
- The checks of promises and of transactions on b7c3366f. Twenty commits lie between it and ba24b381.
- Five of the nine runs that the checks of promises have, and 16 of the 20 torture seeds.
- Anything on a commit after b7c3366f. The three up to 85863939 change tests, the harness and two files of the product.

## Tests that were changed

Each change was read, with its fix. None of these tests was run again with its fix taken out.

| Test | Change | As strict as before? |
|---|---|---|
| `MoveConsoleIT.theWayBackIsNotCalledSafeWhileAStoreIsDown` (03ed30f7) | It has a write acknowledged, and waits for rest, before the next kill. | In what it asserts, yes, and it adds the write. Its timing is narrower: it no longer kills the new store before the restarted old one is readmitted. Its expectation was wrong for that moment, but it gained no case that says what the page must show then. |
| `BoundsTest.andSendsAllOfAReplyThatIsReadSlowly` | The large reply is notifications of a committed write, where it was an error. | Yes, stricter. The size is the same, and it asserts every message and the close. |
| `OnlyCopyTest.removingAMoveKeepsARowWithANullRecordKey` | It expects four kept rows, where it expected one. | Yes. The list is still exact, and now gives each row's reason. A removal now keeps all of a table that was written with the triggers off. |
| `WholeTransactionTest.aTriggerThatStaysSeesEachOfManyWritesToOneRecord` | A write is sent again after `shard_busy`, and after nothing else. | Yes, stricter. All twenty must be in the history exactly once, where one was enough. Only the test's own time limit bounds the retries. |
| `NewcomerTablesTest.everySessionsWritesOutlastTheOldDiskAndGoOnAfterAmend` | The id after a restore must be above 3. It had to be 4. | For loss and repeated ids, yes. It now allows a gap, as the manual does after a restore, but it does not check the manual's bound of 1,000. |

From d2d88245 to ba24b381:

| Test | Change | As strict as before? |
|---|---|---|
| `PlainSqlIT` | It no longer retries `40P01`. | Stricter. |
| `TypeNumbersTest`, `GroupAmendTest`, `MovedBehaviourTest` | Five tests that were expected to fail must now pass, with more cases. | Stricter. |
| `MoveWayBackTest.aRollbackThatComesAsAReadmitCarriesItToo` | 5,100 rows, where it had 40. | Stricter. |
| `NameSwapTest.anIdentityThatHasPassedTheOldTypesEndDoesNotStopTheWayBack` | It lifts the sequence's limit first, and also requires the next number. | Yes. The product changed: a bare `setval` past the old type's end is now refused in the window. The manual says so, and a new test covers the limit. |
| `NameSwapTest.whatNoAmendmentCarriesKeepsTheNameUntilTheMigrationIsRemoved` | Another change provokes the refusal, since a generated column is now carried. | Yes. The other assertions stand, and `WayBackTest` has the generated column. |
| `StoredTest`, `GateTest`, `UnfedAuthorityTest`, `WayBackTest`, `NewcomerTablesTest`, `RoutedHolderTest` | New arguments, shared helper methods, a new name and more cases. | Yes. No assertion is gone. |
| The `remarks` case of `moves.yaml` | Its new store declares that any sort order will do. | Yes. Another order is now refused, which `ReplacedStoreTest` asserts. |

These commits also add 19 tests that are expected to fail. All 19 are new: no test that passed was given that mark, or disabled.

From ba24b381 to b7c3366f:

| Test | Change | As strict as before? |
|---|---|---|
| `NewcomerTablesTest.whatIsWrittenOrTruncatedPastThePortGetsItsSecondCopyToo` | It was deleted, with the fix that it tested, which had caused regressions. | **No.** The README lists the gap again, and b75d3efb has since added a test of the write, though not the truncation, that is expected to fail. The test was newer than d2d88245. |
| `NewcomerTablesTest.whatAProcedureCommitsThereOutlastsTheDisk` | Narrower rows, since the bound on size is gone. An untouched table must not be copied. | Yes, stricter. |
| `DumpTest` | The agent is stopped while the test changes owners, as a restore would. | In what it asserts, yes. It no longer has an agent looking during those changes, with which it could deadlock. |
| `AgentUpgradeTest` | The last release is 5, where it was the present one less 1. | Yes, stricter: it would now notice a release number that was not raised. |
| `OrdinaryWorkTest`, `MergingMoveTest`, `TypeNumbersTest` | They follow changed interfaces, and have more cases. | Yes. |

These commits add 14 more new tests that are expected to fail.

From b7c3366f to 85863939:

| Test | Change | As strict as before? |
|---|---|---|
| `AccessTest` | Each try has its own slow upload. | Yes. It still needs a 503, and another token is now checked at every try. |
| `SearchLoad.checkpoint`, in torture | A scratch index is not counted as a layout. | Yes. With two real layouts it demands what it did. |
