# Each entry takes one safety rule out of the product. bin/mutants applies it to a scratch copy; see docs/internals/simulator.md.
#   file   the end of one file's path; `text` occurs in it exactly once
#   model  the same edit to the stores in memory, which find a seed quickly; PostgreSQL must then fail on that seed
#   sequences  true if the seeds are to run sequences, and not storms
#   test   a module and the test of it that must fail; without one, the simulator must report a broken promise

# Fences and versions
- name: write-fence
  rule: A routed write needs the fence at its epoch
  file: postgres/codegen/serve/routed.sql
  text: '${writersEpoch} IS DISTINCT FROM ${fence}'
  replacement: '${fence} IS NULL'
  model:
    file: MemoryAuthority.java
    text: 'return !operation.epoch().equals('
    replacement: 'return operation.kind() != Operation.Kind.GET ? server.servingEpoch(Items.id(operation.key())) == null : !operation.epoch().equals('
- name: read-fence
  rule: So does a routed read
  file: postgres/codegen/serve/routed.sql
  text: '${readersEpoch} IS DISTINCT FROM ${fence}'
  replacement: 'false'
  model:
    file: MemoryAuthority.java
    text: 'return !operation.epoch().equals('
    replacement: 'return operation.kind() != Operation.Kind.GET && !operation.epoch().equals('
- name: fence-lock
  rule: Raising a fence waits for the transactions past it
  file: postgres/codegen/fences.sql
  text: 'PERFORM pg_advisory_xact_lock(${fenceLock});'
  replacement: ''
  test: lab OpenTransactionIT#aMisfitThatCommitsBetweenTheGateAndTheFenceHasTheCutoverDeclined
- name: late-open
  rule: A late opening does nothing
  file: postgres/move/move_fences.sql
  text: '(epoch, authority) < (_epochs[slice + 1], true) AND'
  replacement: ''
  model: {file: MemoryFences.java, text: 'if (behind && ', replacement: 'if ('}
- name: split-copy
  rule: The copy within a database is guarded
  file: postgres/codegen/mirror/backfill.sql
  text: 'IF cardinality(_claimed) < cardinality(_keys) THEN'
  replacement: '_claimed := _keys; IF false THEN'
  test: lab CopyRaceIT#version7NeverLandsAfterARoutedWrite
- name: move-copy
  rule: The copy between stores is guarded
  file: postgres/move/move_plain_layout.sql
  text: &guard 'NOT IN (TABLE held);'
  replacement: 'IS NOT NULL;'
  test: stores/postgres postgres/PlainRowsTest#norDoesItBringBackARecordWhenNothingElseIsInItsWay
- name: move-copy-records
  rule: The copy of mapped records is guarded too
  file: postgres/move/move_ranges.sql
  text: 'NOT IN (TABLE held));'
  replacement: 'IS NOT NULL);'
  test: stores/postgres postgres/MoveTest#aCopyThatIsHeldNeverLandsOverALaterWrite
- name: tombstones
  rule: A tombstone stops the copy too
  file: postgres/move/move_plain_layout.sql
  text: *guard
  replacement: 'NOT IN (SELECT * FROM held WHERE k1 IN (SELECT id FROM things));'
  model:
    file: MemoryCopies.java
    text: '!side.disk().versions.containsKey(item.key())'
    replacement: '!side.disk().versions.containsKey(item.key()) || !side.disk().rows.containsKey(item.key())'
- name: tombstones-records
  rule: And it stops the copy of mapped records
  file: postgres/move/move_ranges.sql
  text: 'NOT IN (TABLE held));'
  replacement: 'NOT IN (SELECT (key).* FROM unnest(_held) WHERE (key).k1 IN (SELECT id FROM boxes)));'
  test: stores/postgres postgres/MoveTest#aCopyThatIsHeldNeverLandsOverALaterWrite

# Layouts in different stores
- name: version-guard
  rule: A record lands only over a lower version
  file: postgres/move/move_landing.sql
  text: 'RETURN (_epoch, _counter) > (_than_epoch, _than_counter);'
  replacement: 'RETURN true;'
  model: {file: stores/Disk.java, text: 'version.compareTo(versionOf(key)) > 0', replacement: 'true'}
- name: stamp
  rule: A record lands only where the fence is (stamp, mirror)
  file: postgres/move/move_landing.sql
  text: '_epoch = _stamp AND NOT _authority'
  replacement: 'true'
  model: {file: stores/MemoryExport.java, text: 'throw MemoryServer.notReady("its fence is at another epoch");', replacement: ''}
- name: run-token
  rule: A fence is valid only in the run that recorded it
  file: postgres/move/move_fences.sql
  text: 'boot = (SELECT token FROM ${code}.running)'
  replacement: "boot <> ''"
  model: {file: stores/Disk.java, text: 'link.boot.equals(boot)', replacement: '!link.boot.isEmpty()'}
- name: named-run
  rule: A readmit or detach takes only the run that it names
  file: postgres/move/move_fences.sql
  text: 'IF _boot IS DISTINCT FROM (SELECT token FROM ${code}.running) OR'
  replacement: '_boot := (SELECT token FROM ${code}.running); IF _boot IS NULL OR'
  model:
    file: MemoryFences.java
    text: 'private boolean recordRun(Epoch epoch, String boot) {'
    replacement: 'private boolean recordRun(Epoch epoch, String named) { String boot = String.valueOf(side.disk().boot);'
- name: verify-copied
  rule: Verification never goes ahead of the copy
  file: postgres/codegen/record/pass.sql
  text: "(copied OR '${progress}' = 'copied')"
  replacement: 'true'
  test: stores/postgres postgres/PlainRowsTest#verificationIsGivenNoRangeBeforeItsCopy
- name: repair-readmit
  rule: A repair takes nothing from a store that has restarted under it
  file: agent/move/copy/ChunkDiff.java
  text: 'requireNoReadmit();'
  replacement: ''
  test: simulator FoundSchedulesTest#aRepairTakesNoDeleteFromAStoreThatHasLostItsCopy
- name: settled-survey
  rule: The copy's last key rests only on settled deletes
  file: agent/move/copy/LinkMirror.java
  text: 'ends.settle();'
  replacement: ''
  test: simulator FoundSchedulesTest#theCopyCoversALastRecordWhoseDeleteARestoreTakesBack
- name: copy-forgets
  rule: What the copy did not find was deleted, though no tombstone was left
  file: postgres/move/move_tombstones.sql
  text: 'NOT ${isOld} AND _epoch < ${code}.first_mark(${linkOfK})'
  replacement: 'false'
  model: {file: MemoryTombstones.java, text: '(swept || beforeTheCopy)', replacement: 'swept'}
  sequences: true
- name: unfenced-settled
  rule: What plain SQL wrote on a disk from before the move gets a later version
  file: postgres/codegen/capture/unfenced.sql
  text: 'PERFORM ${code}.bump(_kept, 1);'
  replacement: ''
  test: stores/postgres UnfencedWritesTest#writesThatMeetNoLaterOneReachTheNewStore
- name: recall
  rule: A readmit makes the tombstones again that an old disk lacks
  file: agent/move/LinkSteps.java
  text: 'reconciler.recallDeletes();'
  replacement: ''
  sequences: true
- name: horizon-passed-on
  rule: A restored store learns what the other has forgotten
  file: agent/move/recovery/Reconciler.java
  text: 'to.side().tombstones().takeHorizon(epoch, forgotten);'
  replacement: ''
  sequences: true
- name: journal-break
  rule: No mark from before a suspension counts
  file: postgres/move/move_fences.sql
  text: 'PERFORM ${code}.break_journal(_link);'
  replacement: ''
  model: {file: MemoryFences.java, text: 'new MemoryJournal(side).breakOff();', replacement: ''}
- name: earlier-mark
  rule: Journals are read from the earlier of two marks
  file: agent/move/recovery/Suspects.java
  text: 'Math.min(ofOld.inNew(), ofNew.inNew())'
  replacement: 'Math.max(ofOld.inNew(), ofNew.inNew())'
  sequences: true
- name: contract-takes-all
  rule: Contract does not wait for the old store to take a write back
  file: agent/move/LinkSteps.java
  text: "if (!contracting) {\n                reconciler.send(next);"
  replacement: 'if (true) { reconciler.send(next);'
  test: simulator FoundSchedulesTest#contractEndsThoughARestoredOldStoreCannotTakeAWriteBack
- name: late-contract
  rule: A readmit is carried out where a late contract step overtook it
  file: agent/move/LinkDuties.java
  text: 'alone && stage(orders) == MigrationOrders.Stage.CONTRACTING;'
  replacement: 'false;'
  test: simulator FoundSchedulesTest#contractEndsThoughItsStepArrivesAfterAReadmitWasOrdered
- name: settled-writes
  rule: A write is settled before it is acknowledged
  file: agent/move/stream/LinkConfirmer.java
  text: '} else if (mirrored == null) {'
  replacement: '} else if (mirrored == null || pending.isWrite()) {'
- name: settled-reads
  rule: A read returns only settled versions
  file: agent/move/stream/LinkConfirmer.java
  text: 'mirrored.unsettled().contains(i)'
  replacement: 'false'
- name: fresh-round
  rule: Only a round that began after a write settles it
  file: agent/traffic/Rounds.java
  text: 'void answerEarly(T result) {'
  replacement: 'void answerEarly(T result) { members.addAll(waiters);'
- name: vouched-reads
  rule: The old store vouches for each read of the new one
  file: agent/move/stream/NewStoreConfirmer.java
  text: 'answers.mirrored() == null || (pending'
  replacement: 'true || (pending'
  test: simulator FoundSchedulesTest#theNewStoreAnswersNothingThatTheOldOneDoesNotVouchFor
- name: vouched-rejections
  rule: And for each rejection, which tells of what the new one holds
  file: agent/move/stream/NewStoreConfirmer.java
  text: '? servingAlone().isEmpty()'
  replacement: '? false'
  test: simulator FoundSchedulesTest#theNewStoreAnswersNothingThatTheOldOneDoesNotVouchFor
- name: restarted-write
  rule: A write is not acknowledged across its store's restart
  file: agent/move/stream/LinkConfirmer.java
  text: 'hasRestarted(taken, first.epoch()) ? unknown'
  replacement: 'false ? unknown'
- name: restarted-sql
  rule: SQL is not settled across its store's restart
  file: agent/move/stream/LinkConfirmer.java
  text: 'epoch.isAfter(Epoch.NONE) && hasRestarted(taken, epoch)'
  replacement: 'false'
- name: handoff-drain
  rule: A handoff drains the outbox after the close
  file: agent/move/LinkSteps.java
  text: '!areAt(ends.drain(from), epochs)'
  replacement: 'false'
  test: simulator FoundSchedulesTest#aHandoffCarriesOverAWriteThatCommitsJustBeforeTheClose
- name: reconcile-new
  rule: A readmit brings the new store what it lost
  file: agent/move/LinkSteps.java
  text: 'reconciler.send(old);'
  replacement: ''
- name: catch-up-backlog
  rule: A catch-up sends what the new store missed
  file: agent/move/recovery/CatchUp.java
  text: 'reconciler.send(old);'
  replacement: ''
- name: suspension-fenced
  rule: No write is acknowledged with one copy until the old store has recorded the suspension
  file: agent/move/stream/Courier.java
  text: 'latest.fence().getAsBoolean()'
  replacement: 'true'
- name: own-tied
  rule: A write brings no parcel of its own if its transaction wrote other records
  file: postgres/move/move_own.sql
  text: '_apart AND current_setting(''switchback.captured'', true) IS DISTINCT FROM ''on'''
  replacement: '_apart'
  test: stores/postgres OwnParcelTest#aRecordThatMustTravelWithOthersOrIsLargeGetsNoParcel
- name: own-stamp
  rule: An own parcel lands only where the fence is (stamp, mirror)
  file: postgres/move/move_own.sql
  text: '${code}.is_mirror_at(_epoch, f.epoch, f.authority)'
  replacement: 'true'
  test: stores/postgres OwnParcelTest#theNewStoreDeclinesWhatIsUnusualAndChangesNothing
- name: own-only
  rule: Own parcels answer nobody but their writers
  file: agent/traffic/Rounds.java
  text: 'parcels.size() == members.size()'
  replacement: 'true'
  test: agent CourierTest#anOwnParcelDoesNotAnswerForAWaiterThatHasNone
- name: reconcile-old
  rule: A readmit brings the old store what it lost
  file: agent/move/LinkSteps.java
  text: 'reconciler.send(next);'
  replacement: ''

# A commit after cutover
- name: yes-first
  rule: The new store commits only what the old one has taken
  file: agent/move/stream/RoutedHolder.java
  text: 'switch (transaction.awaiting(() -> commit.land(transaction.sealed()))) {'
  replacement: 'transaction.commit(); switch (transaction.awaiting(() -> commit.land(transaction.sealed()))) {'
- name: commit-before-ack
  rule: A write is acknowledged only once its commit has succeeded
  file: agent/move/stream/RoutedHolder.java
  text: 'throw unknown(ifItFails + e.getMessage());'
  replacement: ''
- name: silence-is-no-refusal
  rule: A landing that gets no answer may have landed
  file: agent/move/stream/Commit.java
  text: 'e.kind() == StoreException.Kind.LOST ? decide(transaction.seal()) : refusal(e)'
  replacement: 'refusal(e)'
- name: slot-left
  rule: A holder with no decision leaves its slot
  file: agent/move/stream/RoutedHolder.java
  text: 'transaction.leaveInDoubt();'
  replacement: 'transaction.rollBack();'
  test: agent RoutedHolderTest#withNoDecisionItLeavesTheSlotToTheResolver
- name: roll-forward
  rule: A lost commit that has landed is rolled forward
  file: agent/move/stream/Resolver.java
  text: 'if (landed) {'
  replacement: 'if (false) {'
- name: gap-counted
  rule: The transactions that may have missed it then fail
  file: agent/move/stream/Resolver.java
  text: 'release(lost, landed)'
  replacement: 'release(lost, false)'
  test: agent ResolverTest#aLostCommitIsRolledForwardBeforeItsSlotIsReleased
- name: orphan-decided
  rule: A prepared orphan is committed only if it has landed
  file: agent/move/stream/Resolver.java
  text: 'finish(each, hasLanded(each))'
  replacement: 'finish(each, true)'
- name: drain-same-run
  rule: The empty slots of a restarted new store end no drain
  file: agent/move/stream/Resolver.java
  text: 'now.epochs().isEmpty() || !now.admittedAt().equals(first.admittedAt())'
  replacement: 'false'
  test: agent ResolverTest#theEmptySlotsOfAnotherRunEndNoDrain
- name: rollback-drain
  rule: A rollback opens the old store only once no commit is in doubt
  file: agent/move/stream/Resolver.java
  text: 'awaited.contains(each.seal().transaction())'
  replacement: 'false'
  test: simulator FoundSchedulesTest#aRollbackFirstGivesTheNewStoreTheCommitThatItHasLost
- name: mark-drain
  rule: No mark passes a sealed transaction
  file: agent/move/stream/LinkMarks.java
  text: 'ends.resolver().drain(DRAIN_PATIENCE).isPresent()'
  replacement: 'true'
  test: simulator FoundSchedulesTest#noMarkPassesACommitThatARestartThenLoses
- name: list-drain
  rule: A list waits until the new store has committed what it shows
  file: agent/move/stream/LinkConfirmer.java
  text: 'if (ahead.isPresent()) {'
  replacement: 'if (false) {'
  test: simulator FoundSchedulesTest#aListShowsNoWriteBeforeAReadByKeyWould

# Gates
- name: gate-detach
  rule: No detach once the old store has restarted
  file: migration/Detaches.java
  text: 'link -> Links.isHeld(dataset, link),'
  replacement: 'link -> false,'
- name: gate-cutover
  rule: Cutover needs a copy, its constraints and a verdict
  file: gates/Gates.java
  text: 'blockers.addAll(verified(subject, concerned));'
  replacement: 'blockers.addAll(unreported(subject, concerned));'
- name: gate-reported
  rule: A cutover waits for the previous intent's report
  file: gates/Gates.java
  text: 'blockers.addAll(unreported(subject, concerned));'
  replacement: ''
- name: gate-whole
  rule: Contract needs every slice cut over
  file: gates/Gates.java
  text: 'subject.slicesCutOver() < subject.slices()'
  replacement: 'false'
  test: core GatesTest#contractListsEveryGateThatFails
- name: gate-routers
  rule: Contract needs every router's confirmation
  file: gates/RouterGate.java
  text: 'needed.isAfter(router.getValue().confirmedOf(dataset.name()))'
  replacement: 'false'
- name: gate-verified
  rule: Contract needs a verification since the cutover
  file: gates/Gates.java
  text: 'if (migration.roundFollowsCutover()) {'
  replacement: 'if (true) {'
  test: core GatesTest#aRoundAskedForBeforeTheCutoverWasReportedDoesNotCount
- name: gate-window
  rule: Contract waits for the window
  file: gates/Gates.java
  text: 'now.isBefore(windowEnd)'
  replacement: 'false'
- name: gate-approval
  rule: Contract needs a standing approval
  file: gates/Gates.java
  text: 'if (!migration.approved()) {'
  replacement: 'if (migration.approval() == null) {'
- name: gate-unused
  rule: Contract needs the old layout to be out of use
  file: gates/Gates.java
  text: 'blockers.addAll(oldLayoutInUse(subject));'
  replacement: ''
  test: core GatesTest#contractHeedsWhatTheStoresSayAfterTheApproval

# Controllers
- name: deduplication
  rule: A command takes effect once
  file: rules/Commands.java
  text: 'earlier.isPresent() &&'
  replacement: 'false &&'
- name: log-reads
  rule: Reads go through the log
  file: controller/decide/Quorum.java
  text: 'return after(new Proposal(new Input.Read(), lookAt));'
  replacement: 'return seat.leads() ? replica.state() : after(new Proposal(new Input.Read(), lookAt));'
  test: controller ControllerNodeTest#aLeaderWithoutAMajorityAnswersNoReadAndConfirmsNoCommand

# Search
- name: search-fence
  rule: A search that overlapped a switch runs again
  file: agent/index/Searches.java
  text: 'after.equals(fence)'
  replacement: 'true'
  test: lab SearchSwitchIT#aSearchThatOverlapsASwitchRunsAgain
- name: search-refresh
  rule: A search waits for a refresh
  file: agent/index/Searches.java
  text: '!request.eventual() && !shared.suffice(request, fedAsOf)'
  replacement: 'false'
  test: lab SearchSwitchIT#noRequestFailsAcrossSwitchesAndTheAliasFollowsEach
- name: search-drain
  rule: A switch drains its target, and so does a search
  file: agent/index/Refreshes.java
  text: 'drain.run();'
  replacement: ''
  test: lab SearchSwitchIT#aSwitchWaitsUntilItsTargetHasWhatASearchHasAlreadyShown
- name: search-settled
  rule: Every index is settled before the acknowledgement
  file: agent/index/IndexConfirmer.java
  text: 'if (attached.isEmpty()) {'
  replacement: 'if (true) {'
  test: lab SearchRaceIT#aWriteWhoseItemKeepsFailingIsNotAcknowledged
- name: search-posted-more
  rule: A write's own documents suffice only if it posted nothing else
  file: postgres/shard/HandedDocuments.java
  text: 'parts == null || FurtherRecords.wereWritten(row)'
  replacement: 'parts == null'
  test: stores/postgres HandedDocumentsTest#aWriteWhoseTriggerWritesAnotherRecordAtCommitHandsOverNothing
- name: search-handed-only
  rule: They answer nobody but their writers
  file: agent/index/IndexCourier.java
  text: 'load.writers().forEach(writer -> writer.complete(new Done()));'
  replacement: 'round.answer(new Done());'
  test: agent IndexCourierTest#aDrainIsAnsweredOnlyOnceABacklogHasGone
