# Do the tests fail on the release that had the faults?

**The problem.** Each fault of `bf7bdb2` has a test, but most had only been seen to fail with their fix taken out, and some not at all. A test can also
fail on an old release for a reason of no interest, such as an option that it lacks.

**Method.** A copy of `bf7bdb2` got the tests, `fleet/` and `lab/` of `a759d53`. Its product was left as it was. The tests lost what it cannot compile or read: `when_down`, the
`suspended` flag, `hideTombstones`, and the wait for a journal's mark. Their waits were cut from 2 minutes to 40 or 45 s. Each ran once, on four cores of a shared machine, with PostgreSQL 15.
Taking each fix out of today's code was the other way. It shows less, because later changes lean on the fixes.

**Every failure below was seen on `bf7bdb2`.** A test with a * first stops at an earlier assertion about the same fix, such as a drafted plan's first line. It was run again without that one.

| Fault | Test | On `bf7bdb2` |
|---|---|---|
| A table is rewritten | `RewriteTest.readsAndAnIndexsFeedWaitAndSeeEveryRow` | A record that exists gives 404. |
| A subscription writes | `SubscriptionTest.contractKeepsTheWritesOfASubscriptionThatCameAndWentAfterVerification` | After contract its insert and its update are missing. |
| A restore after a fresh copy | `MoveRestoreTest.aDeleteThatWasSweptBeforeTheNewStoreWasCopiedAgainStays` | Two deleted records are back. |
| Records change with no write: a retype | `SearchSourceIT.typesColumnsAndPartitionsAreFollowed` | A search shows 6 where the record has 603.0. |
| The same: a shard loses writes | `SearchSourceIT.whatAShardLosesLeavesTheIndexToo` | A search shows "Anna" where the record has "Ann". |
| A function reads a table | `HiddenDependencyTest.everyMappingIsRefusedAtPlan` | The plan is accepted. |
| A replica rolls back | `ThreeNodesTest.aReplicaThatHasRolledBackAnswersNothing` | A search answers with no hit for an acknowledged write. |
| A second alias | `SearchAliasesIT.anAdoptedIndexsOtherAliasesShowADeleteAfterContract` * | After contract it is still on the adopted index. |
| A cast reads a setting | `ConversionTest.inBothDirectionsAndThroughContract` * | With New York's zone the layouts hold other moments than `ALTER TABLE` gives. With other settings its value is refused as a misfit. |
| Large objects | `BoundValuesTest.aLargeObjectIsFoundBehindTextTooAndMovesOnceItIsBytes` | The move is accepted. |
| Changed definitions | `RedefinitionTest.aMoveEndsAsIfTheChangesHadComeBeforeIt` | Nothing blocks the move. |
| Keys such as `citext` | `KeyEqualityTest.everyRecordIsCarriedOnceHoweverItsKeyIsSpelled` * | The copy carries four of six rows. Before that, another spelling gives 404. |
| A cancelled wait for a standby | `CancelledCommitTest`, of the store and of the client | All eight cases report success. |
| The wrapper | `LikeTheDriverTest` | `public` for `b`, `40001` for `0A000`, and `25P01` for `setBlob`. |
| An abandoned move's ids | `AbandonedIdsTest` | The next id is 637,534,239, not under 200. The block starts at 10^9, past a narrower column. |
| Advice | `StatusesTest.noRouterIsBlamedForACutoverThatAShardHoldsUp` | A healthy router is blamed. |
| | `StatusesTest.noStepIsAdvisedWhileAShardIsDownOrItsGateIsShut` | It advises `cutover`. |
| | `DetachesTest.theStatementIsNotOfferedWhileTheNewStoreCanGiveBackWhatWasLost` | It offers `--old-store-lost-nothing`. |
| A publication of all tables | `PublicationTest.aMigrationGoesForwardAndBackUnderAPublicationOfAllTables` * | The cutover never ends: the outbox has no replica identity. |
| The owner's `pg_dump` | `BackupTest` | Permission is denied for our schema. |
| The new store restarts | `SuspensionIT.writesGoOnAndTheStoreCatchesUpWhileTheOldOneStaysOpen` * | The test forbids closing the old store. So the readmit never ends, and no write is acknowledged, though the new store is back. |
| A readmit's cost | `MoveRestoreTest.aReadmitLooksOnlyAtWhatWasWrittenSinceTheDiskWasSaved` | It also compares a record from before the backup. |
| The index is down | `SearchSuspensionIT.noWriteFailsWhileTheClusterIsDownInTheMiddleOfACopy` | A write gets 503, with the server dead or paused. |
| The new store is down | `SuspensionIT.theWritesInFlightAreAcknowledgedThoughAnOpenTransactionHoldsTheFence` | A write gets 504. |
| One dataset holds up another | `ForwardingTest.aStalledDatasetLeavesTheOthersRoomThoughNoShardOfItIsAtItsLimit` | The healthy one's write gets 503. |
| `readdress` under an index | `SearchSourceIT.aStandbyThatLagsIsPromoted` | The shard serves reads at its new address, and no search is answered in 45 s. |
| A search node is cut off | `ThreeNodesTest.callsLeaveANodeThatIsCutOff` | It does not see that the primary has been replaced. The write before that succeeds. |
| A restore from before `amend` | `MoveRestoreTest.aDiskFromBeforeAnAmendmentGetsItsColumnsAndTheirValues` | The link stays closed: "the record's fields have changed". |
| Values that JSON does not keep | `ValuesTest.aMoveCarriesThemBothWays` | The plan fails on a `\u0000` in `json`, and without that on another value's JSON form. |

**Not shown.** No test fails on `bf7bdb2` for a stall on a busy machine. Only [torture beside busy processes](work-on-a-busy-machine.md) shows one, and not in every run.
The tests of advice run on the rules alone, with no fleet and no console.
