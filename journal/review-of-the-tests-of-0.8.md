# A review of the tests that changed in 0.8
A model that wrote none of the changes read the tests, models and mutants from 6ca242e1 to ebabe54e. It ran none of them.
It asked whether each changed test is as strict as before, given the change that was meant. Those of [the withdrawn capabilities](work-that-never-landed.md) went with them.

| Changed or removed | Verdict |
|---|---|
| `SharedSlotsTest.afterABurstNobodyReadsTheSlots…` | **Had become weaker.** Its twenty writes were refused before they took a slot, so none could overwrite the lost one. Mended in 80592b19, with another link's routed writes. |
| The rest of `SharedSlotsTest` | Stricter. SQL now waits for any link's lost commit, and the cases that may pass one are routed writes. |
| `SealWithoutLockTableTest`, `OrdinaryWorkTest`, `commit-any-lost-is-apart` | What went tested the seal's guess about locks, which is gone. |
| `OlderSnapshotsTest` | Asks less in one case, as meant: a later snapshot beside a long writer [is now waited for](bugs/older-snapshots-passed-a-swap.md). Stricter elsewhere. |
| `MoveSuspensionsTest`, `SuspendedRestartTest`, `MemoryFences` | As strict. An old shard's links are suspended together. |
| `CancelledCommitTest`, `StandbysTest` | Stricter. The test of the gate's renaming gave way to tests that each request asks for standbys. |
| `DirectSqlTest`, `WholeTransactionTest`, `DumpTest`, `TakeoverIT`, `CrossDatasetWriteTest` | What went tested 0.4's wrapper. `StrangersTest` shows that its setting lets no write in. |
| `LargeTransactionTest`, `WholeDatabaseIT` | As strict for what stays. The refusal after cutover is tested, and the large batch runs after the rollback. |
| `TwinIT`, `GatesIT`, `ConsoleIT` | The same as in 0.7. |
| `HandoffTest`, `ReplacedServerTest`, `WalletLoad` | As strict, with `57P01` for `08006`. |
| `ServingDefinitionTest` | One value changed, as meant: a rollback passes back a setting that both layouts were given. |
| `Retagging`, `CourierTest`, `ReleasedFleetIT` | Stricter. |
| `MoveShortfallsTest` | A test that was expected to fail must now pass. |
| `AmendUnderTrafficIT`, `RollingUpgradeIT`, `UpgradeUnderTrafficTest`, `DraftsTest`, `FenceRaiseTest`, `NamedStoreTest`, `OutsidersTest`, `SealTest`, `VersionsTest`, the rigs | As strict. Their set-up or names follow the code. |
| `opening.pml`, `commit.pml` | The remaining rows check what they did. No row has a sweep together with a load or a detach. |
| `mutants.yaml` | `gate-unused` takes out the same rule. Each of the 67 texts occurs once in its file, and each test exists. |

Every test that `KNOWN-ISSUES.md` or `supported-tests.txt` names exists.

## The new tests
None was found that asserts nothing, nor one that is expected to fail and could pass by chance. Two were reported:

- `OlderSnapshotsTest.overlappingShortTransactionsBesideALongWriterHoldNothingUp` tries its cutover once, and fails if its relay stalls for a second.
- `OpenLossesTest.aCommitThatIsRolledForwardStillNotifies` shows the lost `NOTIFY`, and not the superuser's listener that stays. It would still fail after a fix that ends that listener.
