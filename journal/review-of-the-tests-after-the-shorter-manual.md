# Are the checks as strict after the shorter manual as before it?

**Problem.** Patient searches, the fixes for losses and the mending of flaky tests changed existing tests and the torture harness.
A wrong test may be replaced only by one as strict. So a reader (a model) who had written none of it read the change from `31d44b91` to `499dceb8`.

**Method.** We read the diff of the tests and the harness, but not of the benchmarks. New tests were read for what a slow machine could do to them.
**The verdicts come from reading,** and no flake was reproduced.

## Weaker, or able to flake

| Check | What we found | Outcome |
|---|---|---|
| Torture, `OpenSnapshots` | The test was wrong, and the checker is unchanged. But if snapshots stay open for 3 s, the `ALTER TABLE` becomes a `VACUUM FULL`, so it is rarer when a handoff or an outage holds transactions. A rewrite of the mirror bars snapshots too, though an empty read would there be our fault. | Accepted. To mend it, bar them only for a store that may be the authority, and count the fallbacks. |
| Torture, `SearchLoad` | A search may take 80 s instead of 30, since routers now hold one that gets further. More answers are checked, but counts of failed searches do not compare with earlier ones. | Accepted. |
| `SearchRestoreIT` | It awaits two checkpoints before it puts the old disk back. A restore by less than a checkpoint keeps a test, but for one shard only. | Accepted. |
| `MaterializedViewsTest.aDetachLosesNone`, new | Both rows accept the result of not asking the new store. So it passes if that store is never asked. | Open. |
| `SequenceLoansTest.aLoanThatIsHalfUsedEnds`, new | It takes a finished verification as proof that the loan has ended. We did not establish that this must be so. | Open. |
| `ConnectingTest` | It had come to pass with no call meeting the failing node. | Mended in `4d8d43e6`. |
| `SearchRaceIT` | It had come to try again after any status. | Since `4d8d43e6`, only 503 and 504 are excused. |
| `SearchesTest` | Its clock advanced at each real poll, so a thread that starved for 300 ms could change the refusal. | Mended in `4d8d43e6`. |
| `PortClusterTest`, new | Two real timers raced, within 900 ms. | Its author raised the limit from 2 s to 16 s. |

## As strict, or stricter

| Check | Why |
|---|---|
| `ScratchIndexTrialTest` | `bad*` still matches every scratch index of that plan, whose name begins with the index's. |
| `SupportedTableTest` | The tests' names moved to a file, whose subjects must be exactly the page's rows. |
| `SearchAliasesIT`, `SearchSuspensionIT`, `SearchVerificationIT` | They await a queued write, and assert the same. |
| `LongTransactionTest` | It expects the new refusal, and runs the drop where it asked what would stop it. |
| `SearchSourceIT`, `HiddenMoveTest`, `ReadsInAnOutageIT`, `StaleTagsTest`, `ThrottleTest` | They gained cases, exact statuses or a lower bound. |
