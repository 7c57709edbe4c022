# Bugs

One file for each bug that has been fixed or tried: who found it, how it showed, its cause, the fix and its test. The names in backticks are the testers' checks.
[The known issues](../../KNOWN-ISSUES.md) have the open bugs.

A row is the bug's rank among those known in release 06b7e546: L loses data, R gives a wrong reply, S gets past rights, H crashes or hangs,
M is an untrue manual, and N has no known fix. A bug with no row was found later.

| Row | Bug | State |
|---|---|---|
| L1 | [The server's own column stamp was taken for a user's setting](column-stamp-taken-for-a-setting.md) | fixed |
| L2 | [A plain dump of an adopted database restored no table](plain-dump-restores-nothing.md) | fixed |
| L3 | [By default a move acknowledged writes with one copy](suspended-write-lost.md) | fixed |
| L4 | [A user's column took the place of a name in our SQL](column-takes-the-place-of-a-name.md) | fixed |
| L5 | [The mirror ran in the middle of a statement, and undid the rest of it](mirror-in-mid-statement.md) | fixed |
| L6 | [A routed write stored a whole state, and not its change](routed-write-stored-a-whole-state.md) | fixed |
| L7 | [A second migration dropped rows that the first one's mapping did not show](unshown-rows-dropped.md) | fixed |
| L7 | [A step dropped tables without asking what only they held](only-copy-dropped.md) | fixed |
| L7 | [Rows that came with an attached partition had one copy, and were erased](attached-partition-not-carried.md) | fixed |
| L7 | [The advised repair overwrote the only copy of a load](repair-takes-stale-side.md) | fixed |
| L8 | [A move's removal dropped a function that another dataset used, or stuck on its type](rollback-drops-shared-objects.md) | fixed |
| L8 | [A sequence that came into use during a move gave out its numbers twice](amended-sequence-repeats.md) | fixed |
| L9 | [A write that cascaded into a moving dataset was acknowledged with one copy](cascade-into-moving-dataset-not-settled.md) | fixed |
| L9 | [Carrying a write to the other store deleted other rows, or never ended](landing-had-side-effects.md) | fixed |
| L10 | [After a move's cutover, a transaction was kept in part, and a write was judged by a later one](transaction-settled-in-parts.md) | fixed |
| L11 | [A detach while the old server was down left only a way on that lost writes](detach-while-old-server-down.md) | fixed |
| L11 | [A dump that was restored while its server ran was trusted](restored-dump-trusted.md) | fixed |
| L11 | [After contract, a new store that was restored to the middle of its copy was served](half-copied-store-served.md) | fixed |
| L11 | [An old disk was served unasked if the new store came back empty](old-disk-taken-unasked.md) | fixed |
| L11 | [Plain SQL on a restored shard took a lost write's version](version-used-twice.md) | fixed |
| L11 | [`rollback --all` dropped the only copy of an emptied old shard's records](emptied-old-shard-trusted.md) | fixed |
| L12 | [A drafted plan gave other values or rights than its statement](draft-gave-other-values-or-rights.md) | fixed |
| L13 | [A command that a paused controller held took effect again](old-command-takes-effect-again.md) | fixed |
| L13 | [One controller's wrong clock ended the window for rollback, for good](one-clock-ends-the-window.md) | fixed |
| L13 | [Restored controllers forgot an `amend`, and contract erased its field](restore-forgets-amend.md) | fixed |
| L13 | [Restored controllers said that a rollback was done, and suspended a store that had served](restored-controllers-say-done.md) | fixed |
| L13 | [Two routers with one name shared a place on the roll](router-namesake.md) | fixed |
| L14 | [Row security that was forced later made records look absent](forced-row-security-made-records-look-absent.md) | fixed |
| L15 | [A COPY through a kept CopyManager survived rollback()](wrapper-copy-outside-its-transaction.md) | fixed |
| L15 | [A transaction that began with LOCK read the table as it was before](wrapper-snapshot-before-lock.md) | fixed |
| L15 | [A widening's contract failed wrapped statements that the plain driver repeats](wrapper-stale-plan.md) | fixed |
| L15 | [The wrapper committed what its application rolled back](wrapper-ignores-pools-auto-commit.md) | fixed |
| L15 | [The wrapper lost a session's state, or left it for the next borrower](wrapper-guesses-its-session.md) | fixed |
| L15 | [The wrapper wrote other values than were set](wrapper-replays-changed-parameters.md) | fixed |
| L15 | [Under a search index, wrapped reads failed while the routers were down](wrapper-reads-need-routers.md) | fixed |
| L16 | [A move dropped the declaration of `xml` inside a composite](xml-in-a-composite-altered.md) | fixed |
| L16 | [Adopting an index erased the fields that `document` lacked](adoption-erases-fields.md) | fixed |
| L17 | [A backup that was restored after a detach won over the new store's later writes](restore-after-detach-won.md) | fixed |
| L17 | [A column that is added during a migration has one copy until amend](added-column-has-one-copy.md) | fixed |
| L17 | [A write through the other layout replaced rows that were loaded past our triggers](load-replaced-by-other-layout.md) | fixed |
| L17 | [An upgrade left the earlier functions, and their bugs, where a table had been altered](upgrade-waited-for-amend.md) | partly fixed |
| L17 | [Renumbering a record's rows deleted or repointed another table's](renumbering-broke-references.md) | fixed |
| L17 | [Suspected: an ETag used twice after a crash with `synchronous_commit = off`](etag-after-asynchronous-commit.md) | does not happen |
| L17 | [The wrapper could miss a COMMIT in SQL text](wrapper-misses-commit-behind-backslash.md) | fixed |
| L17 | [Under another lc_messages, a PANIC at commit could be taken for a refusal](panic-taken-for-refusal.md) | fixed |
| R1 | [A backend's interim reply was taken for its answer](interim-reply-taken-for-the-answer.md) | fixed |
| R2 | [A partition that came and went between two looks left its documents](brief-partition-left-documents.md) | fixed |
| R2 | [A rollback took a record from searches without a word](rollback-hid-a-misfit.md) | fixed |
| R2 | [A search answered with no evidence that the index had every write](search-answered-without-evidence.md) | fixed |
| R2 | [An index guessed what a contract had done to its records](index-missed-what-a-contract-did.md) | fixed |
| R2 | [One odd value stopped an index](one-value-stopped-an-index.md) | fixed |
| R3 | [Aliases and pipelines were changed on a guess](aliases-changed-on-a-guess.md) | fixed |
| R4 | [A record's "today" was copied as the date of the copy](clock-word-in-a-record.md) | fixed |
| R4 | [Values were parsed in our types and settings, and not as plain SQL would](values-were-parsed-in-our-types-and-settings.md) | fixed |
| R5 | [ETags stood still after TRUNCATE or a rewriting ALTER TABLE](version-stood-still.md) | fixed |
| R5 | [The generated functions kept a default or a name that had changed](names-in-functions-not-followed.md) | partly fixed |
| R6 | [A move left Flyway's history behind, and took a collation by its name](move-left-history-and-order.md) | partly fixed |
| R6 | [A retype refused ordinary values, and lost its statistics](retype-refused-ordinary-values.md) | fixed |
| R6 | [A trigger that is told its table as an argument was carried to the new store](trigger-argument-missed.md) | fixed |
| R6 | [A view that contract made again kept its casts to a column's old type](view-kept-its-casts.md) | fixed |
| R6 | [Invoice numbers repeated, or overflowed, after a move's cutover](move-cuts-formatted-numbers.md) | partly fixed |
| R6 | [Triggers and defaults gave other values after a move's cutover](move-ignores-database-settings.md) | fixed |
| R7 | [A commit that no synchronous standby had was read or searched, and then lost](unconfirmed-commit-shown.md) | fixed |
| R7 | [A move's old tables answered stale reads while contract waited to drop them](old-store-stale-at-contract.md) | fixed for roles that read by a grant |
| R8 | [The console acted on what it had not shown](console-acts-on-what-it-did-not-show.md) | fixed |
| R8 | [The console said what was untrue](console-says-what-is-untrue.md) | fixed |
| R9 | [An index raised alarms that needed an operator](index-false-alarms.md) | partly fixed |
| R9 | [An index's aliases, and its old indexes, answered with the wrong documents](aliases-answered-from-the-wrong-documents.md) | fixed |
| R9 | [Some faults of a search cluster could go unnoticed](search-cluster-faults-of-other-kinds.md) | partly fixed |
| R10 | [A new store was called verified while it was being emptied](stale-verdict-of-an-emptied-store.md) | fixed |
| S1 | [Privileged code trusted the writer's session](settings-and-search-path-trusted.md) | fixed |
| S2 | [What we created showed more than the dataset's tables](our-objects-widen-rights.md) | fixed |
| S3 | [A few requests ran a node out of memory](requests-that-fill-a-heap.md) | partly fixed |
| S4 | [A controller whose disk hung kept the lead, or honoured revoked tokens](controller-disk-hangs.md) | fixed |
| S5 | [A key ran as a formula, or as a terminal's escape](keys-run-as-commands.md) | fixed |
| S5 | [A router answered 401 to a valid token of another role](wrong-role-got-401.md) | fixed |
| S5 | [A search could read any index of the cluster](search-reads-another-index.md) | fixed |
| S6 | [A restore of the controllers revived revoked tokens](restore-revives-tokens.md) | partly fixed |
| S6 | [A trigger's message put values in logs and in status](triggers-words-in-logs.md) | fixed |
| S6 | [Connections to the stores were not verified by default](stores-not-verified.md) | partly fixed |
| S6 | [Raft's port took calls from anyone who could reach it](raft-port-open.md) | fixed |
| H1 | [A step waited for a long transaction with half of it done, and a recovery never got its lock](step-waits-half-done.md) | fixed |
| H1 | [Cutover's gate did not see an unwrapped writer whose transaction was open](gate-misses-open-writer.md) | fixed |
| H2 | [Batches were bounded by count, so large records ran every agent out of memory](batches-bounded-by-count.md) | partly fixed |
| H3 | [A connection that a firewall had forgotten stopped lists for good](forgotten-connection-stops-lists.md) | fixed |
| H3 | [A connection that the network had forgotten stopped a copy for good](forgotten-connection-stops-copy.md) | fixed |
| H3 | [A silent agent kept the application's tables locked](silent-agent-keeps-locks.md) | fixed |
| H4 | [In a rolling upgrade, rollback stuck and writes stopped](upgrade-bars-rollback.md) | partly fixed |
| H5 | [After a recovery or a wrong address, no command led on](halt-with-no-way-out.md) | partly fixed |
| H5 | [Controllers on empty folders retired every router](empty-controllers-retire-routers.md) | partly fixed |
| H6 | [A restored old store was never readmitted if records of two links had swapped a unique value](swap-across-links-stopped-readmit.md) | fixed |
| H6 | [A row on the wrong shard stopped a merge, and `status` blamed a lock](misplaced-row-stops-merge.md) | fixed |
| H6 | [One byte that is not UTF-8 stopped a whole link](foreign-byte-stops-link.md) | partly fixed |
| H6 | [One locked row in the old store stopped every write of a link](locked-row-stopped-link.md) | fixed |
| H6 | [Wrapped transactions filled a pooler's pool, and starved the courier that they waited for](shared-pool-starves-courier.md) | fixed |
| H7 | [A copy that had filled the disk could not be rolled back](full-disk-bars-rollback.md) | fixed for migrations that this release starts |
| H7 | [One agent that was cut off stopped what another could have done](cut-off-agent-kept-its-work.md) | fixed |
| H7 | [`rollback --all --cancel-blockers` did not end a session in a move's new store](cancel-blockers-new-store.md) | fixed |
| H8 | [A NOT VALID check that old rows break stopped a plan](not-valid-check-stopped-a-plan.md) | fixed |
| H8 | [Rows were stored in one fixed order, which valid records could break](rows-were-stored-in-one-fixed-order.md) | fixed |
| H8 | [Two plain transactions deadlocked once their tables were adopted](adopted-tables-deadlock.md) | partly fixed |
| H9 | [A call that met the replacing of our functions made a rollback report a halt](replaced-function-halts-a-step.md) | fixed |
| H9 | [Requests stall for seconds on a busy machine](stalls-on-a-busy-machine.md) | open |
| H9 | [`readdress` refused a server that `status` had just called unreachable](readdress-ahead-of-the-agents.md) | fixed |
| H9 | [`readdress` was refused just after `status` had shown the server out of reach](readdress-refused-after-status.md) | fixed |
| H10 | [A copy on many shards of one machine overloaded it](copy-on-many-shards-overloads.md) | partly fixed |
| H10 | [An old store that came back empty was never readmitted](empty-old-store-never-readmitted.md) | partly fixed |
| H10 | [Many datasets can fill a server's memory, and hold each other up](many-datasets-fill-a-server.md) | open |
| H11 | [After both stores restarted, a readmit waited for an operator](readmit-waits-after-both-restart.md) | open |
| H11 | [An index's rollback was refused while its old layout was suspended](index-rollback-refused-while-suspended.md) | fixed |
| M1 | [A search with too many buckets was repeated as if the index were down](refused-search-called-an-outage.md) | fixed |
| M1 | [HEAD failed over HTTP/2](head-had-a-body-in-http2.md) | fixed |
| M2 | [The manual said that a restarted shard always takes plain SQL](manual-promised-sql-without-controllers.md) | fixed |
| M3 | [Fault tests had been made easier, or never dealt a loss that the manual admitted](eased-fault-tests.md) | partly fixed |
| N1 | [Bugs for which no fix is known that keeps the other promises](no-safe-fix-known.md) | open |
| N2 | [A disk from before the move stayed unfenced while the new store was down](unfenced-while-new-store-down.md) | partly fixed |
| N5 | [Nothing said that a suspension's writes may have been lost](suspended-writes-lost-in-silence.md) | fixed |
|  | [A CallableStatement failed for good after a handoff or an error](wrapper-forgets-out-parameters.md) | fixed |
|  | [A backup from before a detach served while the move was being copied again](restore-before-reattached-copy.md) | fixed |
|  | [A body that broke off after `Upgrade: h2c` was passed on as whole](upgrade-cuts-a-body.md) | fixed |
|  | [A conditional write that met a lock in the old store got 412](undone-write-fails-own-condition.md) | open |
|  | [A connection that was reset held a node's event loop up](reset-connection-held-a-node-up.md) | fixed |
|  | [A cutover brought back a search pipeline that had been replaced](replaced-search-pipeline-came-back.md) | fixed |
|  | [A database that was put back in a later one's place was trusted](database-put-back-is-trusted.md) | fixed |
|  | [A delete landed ahead of an earlier write, and its cascade took rows that the write had saved](landing-out-of-order.md) | fixed |
|  | [A disk from before a column and its second default was never readmitted](changed-default-bars-readmit.md) | partly fixed |
|  | [A disk that still had a dropped partition was never readmitted](dropped-partition-bars-readmit.md) | fixed |
|  | [A document that shows an integer's width was stale after a widening](document-showed-an-integers-width.md) | fixed |
|  | [A filter on the stable alias, or a block, kept a rollback from ending](aliases-barred-a-rollback.md) | fixed |
|  | [A large batch can be kept in part after a restore of the old store](batch-kept-in-part.md) | open |
|  | [A large wrapped statement committed, and was told that its outcome was unknown](wrapper-gives-up-on-a-backlog.md) | fixed |
|  | [A leader with a slow disk kept the lead, and nothing committed](slow-leader-disk.md) | fixed |
|  | [A listing could not get past a link's range, a large record or a long key](listings-that-could-not-go-on.md) | fixed |
|  | [A loaded table that was attached was taken for a new partition, and ETags stood still](loaded-partition-taken-for-new.md) | fixed |
|  | [A lone write's landing changed another record, in one store only](own-parcel-reached-other-record.md) | fixed |
|  | [A mistake in a query, which OpenSearch answers with 500, was called an outage](mistaken-search-called-an-outage.md) | fixed |
|  | [A move's contract crashed PostgreSQL 18](contract-crashes-postgresql-18.md) | fixed before any release had it |
|  | [A move's design went on naming a partition that had gone](design-names-a-lost-partition.md) | fixed |
|  | [A move's restored old store brought back what a TRUNCATE had removed](restore-undid-truncate.md) | fixed |
|  | [A move's start and end were defeated by short, ordinary transactions](steps-took-a-second-lock.md) | fixed |
|  | [A pool below the wrapper set a loan up for another tenant](wrapper-borrows-on-another-thread.md) | fixed |
|  | [A publication's row filter on a layout's table failed every update](publication-fails-updates.md) | partly fixed |
|  | [A query's script ran on tombstones, and failed the search](script-runs-on-tombstones.md) | fixed |
|  | [A readmit held every writer while it restamped](readmit-restamps-under-lock.md) | fixed |
|  | [A rebuild's rollback brought back a layout that had not followed a shard's restore](rolled-back-index-missed-a-restore.md) | fixed |
|  | [A removal kept an added column on some shards and dropped it on others](rollback-leaves-shards-unlike.md) | fixed |
|  | [A repair overwrote a good value with its rounded copy](repair-takes-a-rounded-copy.md) | fixed |
|  | [A replaced new store sorted otherwise, and verification passed a missing row](replaced-store-sorts-otherwise.md) | fixed |
|  | [A restore of the controllers retired every router that had been redeployed](restore-retires-moved-router.md) | fixed |
|  | [A restore of the controllers sent traffic back to a former primary](restore-forgets-readdress.md) | partly fixed |
|  | [A restored new store cannot undo a write that was in flight at its backup](restored-new-store-cannot-undo.md) | open |
|  | [A restored old store stayed closed if a rule was changed under its own name](restore-keeps-earlier-rule.md) | fixed |
|  | [A root row that gives no record was reset by a PATCH, and ended a listing](root-row-that-gives-no-record.md) | fixed |
|  | [A routed write was acknowledged before what its trigger or key had written was in both stores](triggers-write-not-awaited.md) | fixed |
|  | [A routed write's trigger went by a write that was then undone](trigger-trusts-undone-write.md) | partly fixed |
|  | [A row in a default partition kept a move from taking a new partition](default-partition-bars-amendment.md) | partly fixed |
|  | [A schema that `RESET ALL` had taken back returned after a handoff](wrapper-reset-schema-came-back.md) | fixed |
|  | [A search that took OpenSearch over 7 s always got 503](slow-search-never-answered.md) | fixed |
|  | [A second restore revived a revoked token, and ended a good one](second-restore-mixes-up-tokens.md) | fixed |
|  | [A sequence that stayed in a move's old store could run into the new store's ids](rules-weaken-at-contract.md) | partly fixed |
|  | [A server that logs errors' parameters had one large record stop a link](logged-parameters-stop-link.md) | fixed |
|  | [A setting that was made with quotes did not follow a cutover](wrapper-misses-quoted-setting.md) | fixed |
|  | [A shard that was restored after contract kept a half-copied table for good](restore-after-contract-left-half-a-table.md) | fixed |
|  | [A slow search that a cutover overtook got 503](slow-search-failed-at-cutover.md) | fixed |
|  | [Searches got 503 on a machine that was only slow](slowness-failed-searches.md) | fixed |
|  | [A released index lacked its last writes](release-dropped-queued-writes.md) | partly fixed |
|  | [A stable alias came back without its team's filter](stable-alias-returned-unfiltered.md) | fixed |
|  | [A stale layout's aliases answered again when an agent took over](alias-reopens-at-takeover.md) | fixed |
|  | [A step could make a transaction that was already waiting a deadlock's victim](step-makes-deadlock-victim.md) | partly fixed |
|  | [A stopping router cut a service's request off](sigterm-cut-a-request-off.md) | fixed |
|  | [A store that missed two amendments of an enum never caught up](enum-amended-twice.md) | fixed |
|  | [A suspended layout's aliases went on answering if it was red, or the disk was full](aliases-open-on-a-sick-cluster.md) | fixed |
|  | [A swap of unique values was undone while the old table had an added column](swap-refused-beside-an-added-column.md) | fixed |
|  | [A transaction from before the copy found a replaced table empty](old-snapshot-finds-table-empty.md) | fixed on the primary |
|  | [A transaction that was told to run again had already emptied another table](undone-transaction-kept-a-truncate.md) | fixed |
|  | [A trigger that writes another record missed it after a reshard, or failed during a canary](trigger-reached-another-record.md) | partly fixed |
|  | [A value that a function failed on, with an unlisted code, suspended an index](one-error-code-stopped-an-index.md) | fixed |
|  | [A wrapped connection for one placement value can read another link's unsettled write](wrapped-read-of-another-link.md) | fixed |
|  | [A wrapped connection that lost its session went on with an earlier tenant](wrapper-restores-earlier-setting.md) | fixed |
|  | [A wrapped read in a split found no row for a record that existed](wrapped-read-found-no-row.md) | open |
|  | [A wrapped reader that had a transaction id did not wait for the standby](reader-with-an-id-not-confirmed.md) | fixed |
|  | [A wrapped statement lacked the holdability that had just been set](wrapper-holdability.md) | fixed |
|  | [A wrapped transaction committed a value that it had computed from an undone write](write-built-on-an-undone-read.md) | fixed |
|  | [A write could not be undone, because a later one had taken its unique value](undoing-met-a-later-write.md) | fixed |
|  | [A write that was undone got 200](undone-write-acknowledged.md) | fixed |
|  | [A write whose document the index rejects is acknowledged like any other](rejected-document-acknowledged.md) | fixed |
|  | [A write whose landing cascaded into a moving dataset was acknowledged with one copy](landing-cascade-not-settled.md) | fixed for landings in an old store |
|  | [A write's reply lacked what a new table's trigger wrote to the root's row](reply-misses-roll-up.md) | fixed |
|  | [A write's reply was read before the deferred triggers had run](reply-came-before-deferred-triggers.md) | fixed |
|  | [A writer's own setting hid a changed key from a move's old store](setting-hid-a-changed-key.md) | fixed |
|  | [Adopting an index could erase an inner field](adoption-missed-an-inner-field.md) | fixed |
|  | [After a move's cutover, new ids had no partition](ids-leave-partitions.md) | fixed |
|  | [After a restore in one transaction, rollback --all dropped the rows of a side table](restored-side-table-not-kept.md) | fixed |
|  | [After a restore, an agent with old orders sent a shard back to a former primary](stale-agent-undoes-failback.md) | fixed |
|  | [After an agent's restart, `cutover` no longer called off a rollback that waited for a suspended layout](waiting-rollback-not-called-off.md) | fixed |
|  | [An alias on a suspended layout that does not serve went on answering](trial-alias-answers-while-suspended.md) | fixed |
|  | [An alias showed what it had hidden once its field's parent became `nested`](alias-filter-under-nested.md) | fixed |
|  | [An alias that was added after a cutover did not follow the rollback, and was deleted](alias-lost-in-rollback.md) | fixed |
|  | [An earlier disk's partitions were told by their names alone](stale-disk-partitions-by-name.md) | partly fixed |
|  | [An emptied old store was not filled if two records referred to each other](refill-stops-at-mutual-keys.md) | fixed |
|  | [An empty search cluster is not filled if the first shard has gone back to before the index](empty-cluster-and-earlier-first-shard.md) | fixed |
|  | [An exclusion constraint with `<>` on the key was taken for a rule within one record](exclusion-on-key-taken-for-local.md) | fixed |
|  | [An index that went back together with the first shard was trusted](index-and-first-shard-restored-together.md) | fixed |
|  | [An old store on an earlier disk lost a rule and never got its successor](stale-disk-lacks-added-rule.md) | fixed |
|  | [An old store that was restored across a swap of unique values stayed closed](restore-across-a-swap.md) | partly fixed |
|  | [An undone routed write kept what its trigger had written](undone-write-keeps-trigger-rows.md) | partly fixed |
|  | [At a release, a copy of the index was taken for its successor](copy-of-an-index-took-its-aliases.md) | fixed |
|  | [Columns added in different orders stopped a link for good](amend-columns-in-different-orders.md) | fixed |
|  | [Contract's gate missed a nightly writer of the old layout, and a trigger that needs a table which goes](contract-gate-gaps.md) | partly fixed |
|  | [DROP COLUMN ... CASCADE during a migration failed the table's writes](drop-column-cascade.md) | fixed |
|  | [During a move's contract, neither store enforced foreign keys between records or NOT VALID checks](contract-lets-rules-lapse.md) | fixed |
|  | [ETags stood still when a record changed with no rewrite](versions-stand-still-without-rewrite.md) | fixed |
|  | [A voter was left without a leader after connections were reset](voter-left-without-a-leader.md) | fixed |
|  | [Every wrapped commit needed the right to log a message](wrapper-needed-the-right-to-log.md) | fixed |
|  | [Hiding tombstones undid a team's change of its alias](alias-change-overwritten.md) | partly fixed |
|  | [In a move's new store, another spelling of a key set off no action](respelled-key-set-off-no-action.md) | fixed |
|  | [No command led on if the old server was lost while contract waited](old-server-lost-during-contract.md) | fixed |
|  | [On a full cluster, an alias that could not leave a layout kept it from being dropped](stranded-alias-barred-a-drop.md) | fixed |
|  | [One controller of a new cluster never became ready](founding-never-ready.md) | fixed for the cause that fits the logs |
|  | [RESET ALL removed what a move had noted of a wrapped transaction](reset-all-unwraps.md) | partly fixed |
|  | [Some forms of an alias's filter hid the fields that it reads](alias-filter-forms-unread.md) | fixed |
|  | [Some searches through a router met the witnesses](search-meets-witnesses.md) | partly fixed |
|  | [Storing only a write's change broke four things](storing-only-the-change-broke-four-things.md) | fixed |
|  | [The checker took a write that awaited its undoing for one that was kept](refused-write-was-stored.md) | fixed |
|  | [The end of a move dropped the last copy of writes, if the surviving store had just been restored](move-end-drops-last-copy.md) | fixed |
|  | [The lock of an index build was free for a moment](build-lock-free-for-a-moment.md) | fixed |
|  | [The triggers that stand in for a move's keys and checks did other things than those](stand-ins-unlike-their-rules.md) | fixed |
|  | [The wrapper refused `DEFERRABLE`, and lone writes on a read-only connection](wrapper-refused-what-the-driver-takes.md) | fixed |
|  | [The wrapper took the end of a function's body for a commit](wrapper-refused-an-atomic-body.md) | fixed |
|  | [The wrapper's replay of a session's user reset its role](wrapper-replay-lost-the-role.md) | fixed |
|  | [Threads that shared a wrapped connection lost writes](wrapper-shared-by-threads.md) | fixed |
|  | [Three more ways in which restored controllers lost an amendment](restore-forgets-more-amendments.md) | fixed |
|  | [Three steps wait until an operator has removed a cause](steps-that-never-end.md) | open |
|  | [With the driver's simple queries, any SET closed a wrapped connection](wrapper-simple-queries.md) | fixed |
|  | [Wrapped SQL over a traced pool went on waiting for a store that hung and was detached](traced-pool-waited-for-hung-store.md) | fixed |
|  | [`amend` took a renamed enum value for an added one](enum-label-used-again.md) | fixed |
|  | [amend took the new store's own type or rule for the one that it was to carry](amend-takes-a-namesake.md) | fixed |
|  | [rollback --all dropped the rows of a side table that one transaction had rewritten and altered](altered-side-table-not-kept.md) | fixed |
|  | [The new store's return failed writes to the old one](readmit-fails-direct-sql.md) | fixed |
|  | [A write that reached another move was acknowledged with one copy](other-move-not-awaited.md) | fixed |
|  | [A restored disk brought back whatever had changed with no version](earlier-disk-judged-by-versions.md) | fixed |
|  | [A disk from before an amendment kept its own definition, or lost a renamed rule](earlier-disk-keeps-its-definitions.md) | fixed |
|  | [`start` emptied a detached store, and an earlier disk was never filled from it](../attaching-a-detached-store.md) | fixed |
|  | [What earlier releases left was unsafe after an upgrade](what-earlier-releases-left.md) | partly fixed |
|  | [A MERGE that moved a row to another partition went unseen](merge-across-partitions-lost.md) | fixed |
|  | [Rows with a null record key were missing after cutover](null-key-left-behind.md) | fixed |
|  | [Two writes that each broke a deferred rule passed together](shared-commit-passed-a-rule.md) | fixed |
|  | [A domain inside a composite was checked in UTC](hidden-domain-checked-in-utc.md) | fixed |
|  | [A virtual column changed every record, and no index or ETag](virtual-column-left-index-stale.md) | fixed |
|  | [A value meant something else on the new release, and verification agreed](text-read-as-another-value.md) | fixed |
|  | [Transactions were cut by size](transactions-cut-by-size.md) | fixed |
|  | [After a move's cutover, an undone write was heard, read or kept in part](../sealing-a-commit.md) | fixed |
|  | [A batch that was run again wrote nothing, and succeeded](batch-dropped-at-retry.md) | fixed |
|  | [An added column kept a lost row from coming back](added-column-kept-a-row-out.md) | fixed in part |
|  | [A restored disk brought back a misfit's earlier record, or lost rows to one](misfit-lost-to-an-earlier-disk.md) | fixed |
|  | [An amend that added a column to a split never ended](amend-of-a-split-never-ended.md) | fixed |
|  | [A step waited for a transaction of the port's that was waiting for the step](step-shut-out-the-settling-it-waited-for.md) | fixed |
|  | [A lifted detach lost writes with one copy, and did not say so](../trials-of-restores.md) | fixed |
|  | [After `verify`, `status` no longer named the sessions that held up a handoff](verify-hid-who-held-a-handoff.md) | fixed |
|  | [A paused router's open transaction held up a handoff for ever](paused-router-held-a-handoff.md) | fixed |
|  | [A silent router's transactions kept their locks while no step waited](silent-router-kept-locks.md) | fixed |
|  | [A commit that had lost its holder read as absent, and was then applied](orphaned-commit-read-as-absent.md) | fixed |
|  | [A refusal by OpenSearch was taken for an outage](refusal-taken-for-outage.md) | fixed |
|  | [A backup made a move's writes dearer, and held up its start](a-backup-slowed-a-move.md) | fixed |
|  | [A link of one slice never caught up](a-link-of-one-slice-never-caught-up.md) | fixed |
|  | [A staging copy refused every write](a-staging-copy-refused-writes.md) | fixed |
|  | [A rule over an added column kept restored rows out](added-rule-kept-rows-out.md) | fixed |
|  | [Every controller's alarms and metrics froze](alarms-froze.md) | fixed |
|  | [What a trigger, a sequence or a key does was guessed from its text](behaviour-guessed-from-text.md) | fixed |
|  | [Wrong clocks ended the window for rollback](clocks-end-the-window.md) | fixed |
|  | [A dropped column's values came back in a later one of its name](dropped-column-came-back.md) | fixed |
|  | [A first temporary table was taken for a write of another table](first-temporary-table-taken-for-a-write.md) | fixed |
|  | [Contract ended foreign keys that nobody had approved](keys-ended-unnamed.md) | fixed |
|  | [A lazy default was taken for a rewrite](lazy-default-taken-for-a-rewrite.md) | fixed |
|  | [Statements on mapped tables landed as their sum](mapped-statements-landed-as-their-sum.md) | fixed |
|  | [A misfit was not compared with rows that hold more than their record](misfit-not-compared-with-untold-rows.md) | fixed |
|  | [A named role could plant a function that runs as ours](named-role-on-search-path.md) | fixed |
|  | [A restarted agent suspended an index that was well](new-agent-suspends-an-index.md) | fixed |
|  | [`start` granted SELECT on unrelated tables](old-rows-looked-new.md) | fixed |
|  | [A revoked token went on working](revoked-token-went-on.md) | fixed |
|  | [Flyway's history went stale between `plan` and cutover](schema-history-went-stale.md) | fixed |
|  | [A change of primary could be missed behind a balancer](search-behind-a-balancer.md) | refused unless declared |
|  | [Two servers were taken for one database](servers-taken-for-one.md) | fixed |
|  | [A move's old tables answered privileged roles with stale rows](stale-reads-at-contract.md) | fixed, but for a superuser's `COPY` |
|  | [A trigger that came during a split was not asked about](trigger-added-outside-the-dataset.md) | fixed |
|  | [Only `plan` asked whether a trigger reads its depth](trigger-depth-asked-only-by-plan.md) | fixed |
|  | [An amendment dropped a deposit](amendment-dropped-a-deposit.md) | fixed |
|  | [A new store that had every write was taken for empty](filled-store-taken-for-empty.md) | fixed |
|  | [A deleted record's value overwrote that of the record which took its key](kept-value-reached-a-later-record.md) | fixed |
|  | [The checker took a counter that began again for a new tag](checker-took-a-new-counter-for-a-tag.md) | fixed |
|  | [Torture's operator took a held move for a verified one](pilot-took-a-held-move-for-verified.md) | fixed |
|  | [A read showed a write that a restore then took away](read-beside-a-dead-new-store.md) | fixed |
|  | [An unknown outcome was told while the transaction was still open](unknown-outcome-told-too-soon.md) | fixed |
|  | [The demo used up the new server's connections](merged-pools-fill-a-server.md) | fixed |
|  | [A group's contract stuck on null values](group-contract-null-keys.md) | fixed |

## Found in 6dc507c2 or later

- [A word in a function kept a view, and `rollback --all` never ended](a-word-kept-a-view.md)
- [Across a cutover, two sessions held one advisory lock](advisory-lock-granted-twice.md)
- [Any role that can connect can take our advisory locks](advisory-locks-are-public.md)
- [Amend compared its sample once for each version row](amend-compared-its-sample-for-each-version.md)
- [`amend` failed after a `TRUNCATE`](amend-leaves-void-verdict.md)
- [A group's `amend` refused a new sequence that came with no table](amend-refused-a-lone-sequence.md)
- [A group's `amend` refuses a foreign key that is added again under its name](amend-refuses-a-remade-foreign-key.md)
- [In a move, `amend` refused a new index of a partitioned table](amend-refuses-partitioned-index.md)
- [`amend` took from the serving store the rights that a restore had left out of the other](amend-spread-a-restores-rights.md)
- [Searches stayed at 503 after a partition had come or gone in a move](amended-partitions-stopped-searches.md)
- [After an amendment, a partitioned table's foreign key barred cutover](amendment-listed-a-key-twice.md)
- [The port refused `AND CHAIN`](and-chain-was-refused.md)
- [A partition that another role had made stopped every search](another-roles-partition-stopped-searches.md)
- [A move to another sort order only warned](another-sort-order-only-warned.md)
- [One busy session kept a step in a new store from ever getting its locks](busy-session-starved-a-new-stores-step.md)
- [A cancel was lost while a large parameter waited at the gate](cancel-lost-at-the-gate.md)
- [A change of voters did not end](change-of-voters-did-not-end.md)
- [A session with an earlier password failed every request after cutover](changed-password-stranded-sessions.md)
- [A client could replace the port's seal](client-replaced-the-seal.md)
- [Separate clients' writes shared a transaction, and triggers could tell](clients-shared-a-transaction-under-triggers.md)
- [The reply to a commit was dropped when its session ended](commit-reply-dropped-at-close.md)
- [After cutover, the port acknowledged changes that a rollback lost](commit-with-one-copy-after-cutover.md)
- [The port cut a procedure at its 1,000th commit, or refused its long argument](committing-procedure-cut-short.md)
- [A move's contract never ended while its index was behind](contract-behind-a-backlog.md)
- [Contract shut out an application that named the old store](contract-ended-a-name-in-use.md)
- [`contract` exited 3, and then dropped the old tables](contract-says-refused-when-done.md)
- [A committed contract waited for a function that only `document` uses](contract-waited-for-a-documents-function.md)
- [A cutover changed settings, roles' rights and letter case](cutover-changed-the-environment.md)
- [A dataset's foreign key stayed `NOT VALID` after contract](dataset-key-stays-not-valid.md)
- [After cutover, DDL that no fact showed was acknowledged, and a rollback undid it](ddl-that-no-fact-showed.md)
- [A group's ids jumped after a cutover that the new store declined](declined-cutover-jumps-ids.md)
- [A deferred rule was checked before a deferred trigger had finished](deferred-rule-checked-too-early.md)
- [A direct search can skip a shut alias](direct-search-skips-a-shut-alias.md)
- [A disk from before a detach served without the writes since](disk-from-before-a-detach-served.md)
- [A draft was refused beside a check that is NOT ENFORCED](draft-refused-beside-unenforced-check.md)
- [Writers that draw their ids first starved a swap](drawn-ids-starved-a-swap.md)
- [A guard against DROP barred the rollback of a table with an identity](drop-guard-bars-identity-rollback.md)
- [A dropped foreign key went on deleting rows](dropped-key-still-cascades.md)
- [Each routed write searched every partition for triggers](each-write-searched-every-partition.md)
- [The agents of 0.5 counted as upgraded](earlier-agents-counted-as-upgraded.md)
- [A disk from before `amend` brought deleted rows back, in both stores](earlier-disk-owed-outdated-rows.md)
- [A disk from before a detach served unasked in three more cases](earlier-disk-served-before-the-catch-up.md)
- [An emptied new store was never filled again](emptied-new-store-lacked-what-it-had.md)
- [A step that kept waiting was not shown in `status`](endless-wait-was-not-shown.md)
- [Two everyday plans were refused by rules that were meant for others](everyday-plans-that-were-refused.md)
- [An extension's later partitions and its rights stayed behind](extensions-partitions-and-rights.md)
- [A very long or deep value hid its whole record from searches](extreme-value-hid-its-record.md)
- [A readmit waited for the port's readers, who waited for it](failed-deposit-passed-for-progress.md)
- [A pattern of fields met the tombstones' field](field-pattern-met-our-field.md)
- [Controllers that had forgotten a contract or a rebuild left no way on](forgotten-contract-or-rebuild.md)
- [A commit that both stores had was told to retry](forgotten-yes-told-as-no.md)
- [An added column stopped searches, as if the server had restarted](fresh-epoch-taken-for-a-restart.md)
- [A batch that was committed in part was said to have had no effect](half-done-batch-said-no-effect.md)
- [A procedure that had committed was told that it had no effect](half-done-procedure-said-no-effect.md)
- [A held connection's part changed its meaning at a reshard](held-connection-changed-its-part.md)
- [A handoff ended a session that had a cursor `WITH HOLD`](held-cursor-ended-its-session.md)
- [A held cursor's times moved at a handoff](held-cursor-shifted-times.md)
- [One hot record failed its whole shard, and went on after the cause had ended](hot-record-failed-its-shard.md)
- [One huge document stopped its shard's part of an index](huge-document-stopped-an-index.md)
- [A new shard that hung held up the copy to the others](hung-shard-held-up-the-copy.md)
- [A swap made an identity's sequence anew](identity-sequence-made-anew.md)
- [A rollback set an identity's sequence back, or failed on its limits](identity-set-back-by-a-rollback.md)
- [A statement that asyncpg had only prepared held up a handoff](idle-prepare-held-up-handoff.md)
- [Behind a pooler, an index that outlasted the role's time limit was never built](index-behind-a-pooler.md)
- [A row whose key does not read back was never carried](key-that-prints-inexactly.md)
- [Large commits ended a router, and a long script got `53200`](large-messages-outgrew-their-count.md)
- [A trigger that wrote after ours made one step of two statements](late-trigger-joined-two-statements.md)
- [`Switchback-Layout` gave a layout's number](layout-named-by-its-number.md)
- [A leader with no majority kept the lead while requests came](leader-without-majority-kept-the-lead.md)
- [A list shows the ETags from before an amendment](list-behind-an-amendment.md)
- [The SQL port let a listed role in with no TLS, and believed any store](listed-role-needed-no-tls.md)
- [A split's rollback left a load that began while it waited for its lock](load-during-a-splits-last-wait.md)
- [A move's rollback left a load behind if the new store was not serving](load-left-by-a-closed-store.md)
- [A rollback did not end after a load that traded many unique values](load-of-traded-values-never-arrived.md)
- [Searches missed a load or a replaced partition in a move's new store](loads-in-the-new-store-unsearched.md)
- [The port acknowledged a lone write whose wait for the standby was cancelled](lone-write-missed-cancelled-wait.md)
- [A look waited for a materialized view's refresh](look-waited-for-a-refresh.md)
- [A lost commit by a result set or COPY was said to have had no effect](lost-commit-by-result-set-or-copy.md)
- [A commit that lost its holder was completed without its notifications](lost-commit-dropped-its-notifications.md)
- [In a merge, a lost commit let a second transaction pass its row locks](lost-commit-freed-another-links-locks.md)
- [Twelve links overloaded a server that carried the same writes from one](many-links-overloaded-one-server.md)
- [Materialized views went back after a restore, a detach or a failed refresh](materialized-views-went-back.md)
- [A merge's restored new store refused rows, and never caught up](merge-restore-refused-children.md)
- [Before cutover, a migration deadlocked with the writer that it had waited for](migration-deadlocked-with-a-writer.md)
- [A mirror that had its foreign keys missed a swap of unique values](mirror-keys-refused-a-swap.md)
- [`start` of a whole database named its own view as a writer that stays](moving-view-named-as-writer.md)
- [Two mutants survived, and most of the others had not been run](mutants-that-survived.md)
- [A session that named the old store read a restored disk, and read ahead of the new store](named-old-store-read-too-early.md)
- [A new, empty table with a cascading key failed deletes of its parent](new-empty-table-refused-deletes.md)
- [A new table's foreign key locked a table outside the dataset](new-key-locked-its-parent.md)
- [A new shard drew ids that belong on another](new-shard-drew-others-ids.md)
- [Searches missed what DDL changed in a move's new store](new-store-changed-unsearched.md)
- [A new table that was made past the port lost a procedure's rows, and its first writers deadlocked](new-table-made-past-the-port.md)
- [A split's new table was closed to the application](new-table-was-not-the-applications.md)
- [A migration's rows in a new table were lost with the old disk](new-tables-had-one-copy.md)
- [A trigger that was added during a move kept a restored old store closed](new-trigger-fired-in-a-readmit.md)
- [One lookup renumbered every type](one-lookup-renumbered-every-type.md)
- [Another dataset's session passed four of a move's guards](other-sessions-passed-a-moves-guards.md)
- [Our types kept an application from dropping its enum](our-types-held-an-enum.md)
- [In a reshard, pools that followed the manual could not reach their keys](part-names-read-three-ways.md)
- [After cutover, `amend` refused any group with a partitioned table's foreign key](partitioned-key-taken-for-new.md)
- [A view's trigger stayed behind, and `DELETE` destroyed rows](parts-of-views-left-behind.md)
- [An UPDATE in pieces was taken for a setting](pieced-update-taken-for-a-setting.md)
- [Differences between the port and a server for which no fix was found](port-differences-that-stay.md)
- [A prepared statement was another statement after a handoff](prepared-statement-changed-at-a-handoff.md)
- [`readdress` ended the port's sessions](readdress-ended-sessions.md)
- [A reader kept a restored old store closed, if a new table had a foreign key](reader-kept-restored-store-closed.md)
- [A function that only read ended its session at a handoff](reading-function-ended-its-session.md)
- [A restored old store never took back a value that had cascaded and was used again](readmit-stuck-on-a-reused-code.md)
- [A restored old store never took back many rows that refer to each other](readmit-stuck-on-mutual-keys.md)
- [Controllers that are restored during a suspension stop routed traffic](recovery-forgot-a-suspension.md)
- [A refresh was forgotten in a dataset that was adopted after a recovery](refresh-lost-after-a-recovery.md)
- [A commit that was refused kept its settings](refused-commit-kept-its-settings.md)
- [A commit that was refused had notified](refused-commit-notified.md)
- [A type that a session had registered became text after a handoff](registered-type-became-text.md)
- [A move's `rollback --all` failed writers whose snapshot was from before it](removal-failed-earlier-snapshots.md)
- [A rename or a generated column barred the way back](renames-bar-the-way-back.md)
- [A report on the port got 25001 for its `SET TRANSACTION`](report-had-its-snapshot-too-early.md)
- [A read-only report held up cutover](report-held-up-cutover.md)
- [A request overtook the news of a detach](request-overtook-the-routes.md)
- [Contract waited for autovacuum on a table that stays](referred-tables-vacuum-held-up-contract.md)
- [In a handoff of many links, sessions went back to the store that they had left](routes-went-back-during-a-handoff.md)
- [A revoked token came back after a restart, or at a controller with no leader](restarted-nodes-forget-revocations.md)
- [A restored store served without the rows of an extension's table](restore-dropped-extension-rows.md)
- [A dump that was restored by the database's owner, or with no rights, shut the port](restore-left-our-objects-to-another-role.md)
- [A restore before `amend` lost what a migration had written](restore-lost-what-a-migration-wrote.md)
- [A store's restore repeated a repair that had ended](restore-repeated-a-repair.md)
- [In a reshard, a restore of the old store kept half of a transaction](restore-tore-a-transaction-across-links.md)
- [A restored detach passed over a later cutover](restored-detach-passed-over-the-new-store.md)
- [A restored new store that was being read gave up its cutover](restored-new-store-gave-up-its-cutover.md)
- [A restored server opened one link before the others had their records back](restored-server-opened-one-link-early.md)
- [A group's restored old store could not take an amendment that had brought tables or sequences](restored-store-could-not-take-its-annex.md)
- [Through the port, a rewritten table looked empty](rewritten-table-looked-empty.md)
- [`rollback --all` after cutover ended open transactions](rollback-all-cut-open-transactions.md)
- [`rollback --all` emptied added columns and reverted rules](rollback-all-loses-late-changes.md)
- [A rollback restored a rule that had changed under its name](rollback-restores-earlier-rule.md)
- [A rollback reverted what was loaded with our triggers off](rollback-reverted-a-load.md)
- [A rollback brought back a dropped partition's rows](rollback-revives-dropped-partition.md)
- [A snapshot missed the values that a rollback carried](rollback-snapshot-misses-values.md)
- [After cutover, a dataset takes no write that leaves rows without their root](rows-without-root-refused.md)
- [One transaction with a savepoint stopped every write, and rollback](savepoint-stopped-every-write.md)
- [One scenario's leftovers failed another](scenario-outlasted-its-cluster.md)
- [After cutover, lastval() gave our counter](seal-changed-lastval.md)
- [A search that outlasted its own time limit was run again and again](search-past-its-own-limit-repeated.md)
- [A search can show part of a batch](search-shows-half-a-batch.md)
- [A second restore of the controllers gave ETags out again](second-restore-reuses-etags.md)
- [A move rounds a `seg`](seg-values-are-rounded.md)
- [After cutover, SERIALIZABLE writers with no row in common failed each other](serializable-writers-failed-each-other.md)
- [`serve` did not start again after `readdress`](serve-refused-after-readdress.md)
- [A session read another dataset's detached or unfinished copy](session-read-another-datasets-copy.md)
- [After a handoff or a restart, a session went on as another tenant](session-went-on-as-another-tenant.md)
- [A rollback undid `setval`, and numbers repeated](set-sequences-were-undone.md)
- [After cutover, one client's write excused another's from a deferred key](shared-commit-excused-a-key-that-stays.md)
- [A gate that was shut anyway hid an outage](shut-gate-hid-an-outage.md)
- [A query that the server had skipped was never answered](skipped-query-never-answered.md)
- [A slow controller's canary stopped all SQL](slow-census-split-every-link.md)
- [A slow login made a plan ask for a setting that it could have read](slow-login-hid-a-setting.md)
- [A prepared commit whose landing took over a second could never commit](slow-prepared-commit-given-up.md)
- [The slow reader's test waited for a rollback that its own client held up](slow-readers-test-waited-for-a-rollback.md)
- [Each commit above READ COMMITTED was compiled, and a cutover under load never ended](snapshot-commits-were-compiled.md)
- [After cutover, triggers did not do what the foreign keys would](stand-ins-were-not-the-keys.md)
- [A move's start failed writers whose snapshot was from before it](start-failed-earlier-snapshots.md)
- [`status` and the console told the operator what they could not know](status-calls-open-what-it-cannot-see.md)
- [A step kept its locks while it waited for an absent standby](step-locked-readers-out-for-a-standby.md)
- [A step could wait 15 minutes for a commit that had no decision](step-waited-for-an-undecided-commit.md)
- [A stopping router cut the reply to a committed write](stopping-router-cut-a-reply.md)
- [An index's feed took whole batches for deleted during a table's rewrite](streamed-documents-missed-a-rewrite.md)
- [`rollback` exited 0, or was barred, while SQL stayed on the new table](swap-back-never-ends.md)
- [A swap changed more than `ALTER TABLE` would](swap-changed-more-than-alter-table.md)
- [A table with a deferred unique rule could not be replaced](swap-refuses-deferred-unique-rule.md)
- [A swap left roles with rights that they should not have](swap-widens-rights.md)
- [A syntax error behind a `COMMIT` did not stop what preceded it](syntax-error-behind-a-commit.md)
- [A table that was renamed into a moving one's place had one copy](table-renamed-into-a-members-place.md)
- [An extension's rows, and a new table's, were left behind](tables-outside-a-group.md)
- [Tables with no key got false audit rows, deadlocked, or took no write](tables-with-no-key.md)
- [A terminated statement ran again in the next store](terminated-statement-ran-again.md)
- [A third writer finds the deadlock between two layouts](third-writer-finds-the-deadlock.md)
- [Three tests raced their own set-up](three-tests-raced-their-own-set-up.md)
- [Torture took PostgreSQL's own rule for a loss](torture-blamed-us-for-a-rewrite.md)
- [Torture took a scratch index for a rebuild](torture-counted-a-scratch-index.md)
- [Torture took a retyped column's default for lost](torture-missed-a-retyped-default.md)
- [A group's `TRUNCATE` made a cutover go back](truncate-declines-cutover.md)
- [A test of twenty writes to one record found none served](twenty-writes-and-none-served.md)
- [Two running controllers of three elected nobody](two-controllers-elect-nobody.md)
- [After a handoff, a type's number led nowhere](type-number-led-nowhere.md)
- [A move passed an earlier extension, another foreign table and other `lc_*` settings](unlike-extensions-and-formats.md)
- [An unrelated table's key capped a group's sequence](unrelated-key-capped-a-sequence.md)
- [Numbers of the last second repeated after a failover or a restore](untold-numbers-repeated.md)
- [After a handoff, pgjdbc's `updateRow` wrote another column](update-row-wrote-another-column.md)
- [An upgrade takes a partition's new default and a changed aggregate as carried](upgrade-forgets-partition-default.md)
- [An upgrade kept the seal's secret, which any role could have learned](upgrade-keeps-leaked-pass.md)
- [An upgrade skipped a detached move, and stuck in a contract that 0.4 had begun](upgrade-skipped-a-store-that-served-alone.md)
- [After cutover the seal failed some valid transactions](valid-commits-refused-by-the-seal.md)
- [A `varchar`'s `IN (...)` looked changed](varchar-list-looks-changed.md)
- [A variable named temp ended idle sessions at a restart](variable-named-temp-ended-sessions.md)
- [A materialized view was refreshed before one that it reads](view-refreshed-before-what-it-reads.md)
- [A materialized view showed earlier rows after cutover](view-refreshed-beside-misfit.md)
- [Wide prepared statements filled the router](wide-statements-filled-the-router.md)
- [Ordinary changes in the window barred the rollback of a swapped name](window-changes-barred-a-rollback.md)
- [A client could get another's reply](replies-crossed-on-a-channel.md)
- [The port's sessions missed a new synchronous standby](sessions-missed-a-new-standby.md)
- [A block on the port showed a commit that no synchronous standby had](block-showed-unconfirmed-commit.md)
- [An error on the port could tell of another dataset's copy](error-from-a-neighbours-copy.md)
- [A mark could pass a transaction that had yet to land](mark-passed-a-seal-with-no-slot.md)
- [An old store's backup that was taken under writes could never repeat a deploy](backup-under-writes-missed-a-deploy.md)
- [A readmit asked about a whole database key by key](readmit-asked-key-by-key.md)
- [The port's own question failed a block, and its COMMIT seemed to succeed](a-block-failed-unseen.md)
- [A deploy trusted any role, and compared too little](a-deploy-trusted-and-compared-too-little.md)
- [A detach that came before the functions' upgrade dropped an earlier release's load](a-detach-before-the-upgrade-dropped-a-load.md)
- [The end of a detached move dropped an added column's values](a-detach-dropped-an-added-columns-values.md)
- [A detach changed the numbers of types](a-detach-renumbered-types.md)
- [A look at a link named a run that had ended](a-look-named-an-ended-run.md)
- [A new column and a new partition halted a partitioning's rollback](a-new-partition-halted-a-rollback.md)
- [A neighbour's partitioned table stopped a dataset's writes](a-partitioned-neighbour-stopped-writes.md)
- [A rebuild missed a guess and a setting, and a write barred its rollback](a-rebuild-missed-a-guess-and-a-setting.md)
- [A router's own old table vouched for a revoked token](a-recalled-table-vouched-for-a-token.md)
- [A restarted agent got a cutover refused](a-restarted-agent-got-a-cutover-refused.md)
- [A store that was restored after its move served a part of a transaction](a-restore-after-a-move-tore-a-transaction.md)
- [A setting was enough to pass for the port](a-setting-passed-for-the-port.md)
- [A test's stopped agent took orders, and two detaches filled one pool](a-stopped-agent-took-orders.md)
- [A role with no rights stopped all writers, or held up a rollback](a-stranger-took-our-locks.md)
- [A delete came back after two restores, and the link opened unaided](a-swept-delete-came-back-after-two-restores.md)
- [A test's Django migration deadlocked with its own writer](a-tests-migration-deadlocked-with-its-writer.md)
- [A virtual column failed a name's swap](a-virtual-column-failed-a-swap.md)
- [A valid write beside a large transaction was acknowledged as a misfit](a-write-beside-a-backlog-became-a-misfit.md)
- [Agents kept the `synchronous_commit` that they had logged in with](agents-kept-synchronous-commit.md)
- [An advisory lock was granted twice, in three ways](an-advisory-lock-was-granted-twice-in-three-ways.md)
- [An index learnt from no rows](an-index-learnt-from-no-rows.md)
- [A table's owner got our role's rights](an-owners-code-ran-as-our-role.md)
- [The upgrade of a running move locked our own tables first, and then lost every race](an-upgrade-locked-its-own-tables-first.md)
- [Recovered controllers honoured revoked tokens until a router told them](backup-tokens-worked-unconfirmed.md)
- [A shard that was put back into its block began it again](block-repeated-after-a-low-setval.md)
- [A rollback chose in silence between two loads](both-layouts-loaded.md)
- [Two codes told a client the wrong thing to do](codes-that-misled.md)
- [A committed step that met a blocker exited as a refusal](committed-step-exited-as-refused.md)
- [Under a synchronous standby, a new password made open sessions' reads fail for good](confirming-needed-a-new-login.md)
- [Contract dropped a half-detached partition](contract-dropped-a-half-detached-partition.md)
- [A restore of the data alone went unnoticed if our triggers were off](data-restored-with-triggers-off.md)
- [A deferred trigger that wrote through a function in SQL got a false `23503`](deferred-write-known-by-its-words.md)
- [Links opened on disks that could not prove that they had every write](doubtful-disk-opened.md)
- [Numbers that were drawn before `SET TRANSACTION READ ONLY` were given again](draws-before-read-only-were-not-told.md)
- [A dump from after cutover could not be freed](freed-copy-had-its-keys-already.md)
- [Under an ordinary trigger, a record that several clients wrote stood still for 4 s each minute](hot-record-stalled-under-a-trigger.md)
- [Ids jumped by 2^52 when a move's backup was restored after its end](ids-jumped-after-a-restore-past-a-moves-end.md)
- [An import into an empty table got `08007`](images-read-a-whole-table.md)
- [A trigger that came during a split ran, and could read the layout that is behind](late-trigger-read-a-lagging-layout.md)
- [At contract, one link went on alone beside a mirrored one](link-went-alone-beside-a-mirrored-one.md)
- [A load that no rollback carried could be lost](load-into-a-closed-store.md)
- [On the port, `now()` was the time of a block's first statement](now-was-the-first-statements-time.md)
- [One odd value made the record API say that the shard is down](odd-value-read-as-an-outage.md)
- [Four kinds of older snapshot found a swapped table short or empty](older-snapshots-passed-a-swap.md)
- [With `normalize`, one ETag named two forms of a record](one-etag-named-two-forms.md)
- [One old shard's outage stopped every link, and a burst made later commits dearer](one-old-shard-stopped-every-link.md)
- [A removal that another step overtook counted as done](overtaken-removal-counted-as-done.md)
- [Five small differences between the port and a server](port-differed-in-small-things.md)
- [Before cutover, the port acknowledged rows that no trigger had seen](port-passed-triggers-before-cutover.md)
- [The port repeated statements whose effects outlast a rollback](port-repeated-lasting-effects.md)
- [The preload's test held one link's chunk in the way of another's step](preload-test-held-another-link.md)
- [A procedure was acknowledged although its wait for a standby was cancelled](procedure-missed-cancelled-wait.md)
- [A procedure that commits ran twice up to its first commit](procedure-ran-twice.md)
- [R2DBC was taken for pgjdbc](r2dbc-taken-for-pgjdbc.md)
- [Readers on the port did not always wait for the standbys](readers-missed-standbys.md)
- [A rebuild dropped what had been set on the serving index](rebuild-dropped-live-settings.md)
- [A commit that was refused passed for one that was lost](refused-commit-taken-for-lost.md)
- [A deploy's replay could leave the old store with other rows](replay-emptied-a-table.md)
- [A rollback left the new store's settings, roles and rights behind](rollback-left-settings-behind.md)
- [SQL could put a row on the wrong shard](row-on-the-wrong-shard.md)
- [The seal guessed that a commit had locked nothing](seal-guessed-that-nothing-was-locked.md)
- [A session went on after two handoffs, deaf or without a setting](session-went-on-changed.md)
- [Writes that shared a commit passed where each alone is refused](shared-commits-passed-what-one-would-not.md)
- [Shelving replaced functions waited for a backup](shelving-waited-for-a-backup.md)
- [A direct writer kept a restored old store closed for a minute](sleeping-writer-held-up-a-readmit.md)
- [With one link suspended, a restore gave back half of a transaction](suspension-of-one-link-tore-a-transaction.md)
- [A swap left stored numbers behind, and a swap back lost a grantor](swap-back-lost-a-grantor.md)
- [A swap lost an unfinished unique index, and a partitioned table's replica identity](swap-lost-what-indexes-did.md)
- [The console showed what no longer held](the-console-showed-what-no-longer-held.md)
- [Three faults of the tests' rigs](the-rig-left-things-running.md)
- [After the upgrade from 0.7, two kinds of rollback failed](the-upgrade-from-0.7-barred-rollbacks.md)
- [An application's token opened every dataset, and no certificate could be revoked](token-opened-every-dataset.md)
- [A new store that had caught up lacked records that had traded a unique value](traded-values-were-misfits.md)
- [Two checks would have passed a wrong result](two-checks-would-pass-a-wrong-result.md)
- [Beside another dataset's move, a large result hung after a failed `LOCK`](unchecked-error-hung-a-large-result.md)
- [The port took an application's values for types' numbers](values-taken-for-types-numbers.md)
- [A write rested on another link's unsettled one](write-rested-on-another-links-unsettled-one.md)
- [After `start` of a detached move, writes had one copy until the whole backlog had landed](writes-had-one-copy-behind-a-backlog.md)
- [A held cursor showed a write that had one copy](a-held-cursor-showed-one-copy.md)
