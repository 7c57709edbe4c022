# Bugs

One file for each bug that has been fixed or tried: who found it, how it showed, its cause, the fix and its test. The names in backticks are the testers' checks.
Those of open bugs are in [known-bugs/](../../known-bugs), whose table also has the ones that nobody has tried yet.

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
| L9 | [A routed write that cascaded into a moving dataset was acknowledged with one copy](cascade-into-moving-dataset-not-settled.md) | fixed for routed writes |
| L9 | [Carrying a write to the other store deleted other rows, or never ended](landing-had-side-effects.md) | fixed |
| L10 | [After a move's cutover, a transaction was kept in part, and a write was judged by a later one](transaction-settled-in-parts.md) | fixed |
| L11 | [A detach while the old server was down left only a way on that lost writes](detach-while-old-server-down.md) | partly fixed |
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
| L17 | [A column that is added during a migration has one copy until amend](added-column-has-one-copy.md) | partly fixed |
| L17 | [The wrapper could miss a COMMIT in SQL text](wrapper-misses-commit-behind-backslash.md) | fixed |
| R1 | [A backend's interim reply was taken for its answer](interim-reply-taken-for-the-answer.md) | fixed |
| R2 | [A partition that came and went between two looks left its documents](brief-partition-left-documents.md) | fixed |
| R2 | [A rollback took a record from searches without a word](rollback-hid-a-misfit.md) | fixed |
| R2 | [A search answered with no evidence that the index had every write](search-answered-without-evidence.md) | fixed |
| R2 | [An index guessed what a contract had done to its records](index-missed-what-a-contract-did.md) | fixed |
| R2 | [One odd value stopped an index](one-value-stopped-an-index.md) | fixed |
| R3 | [Aliases and pipelines were changed on a guess](aliases-changed-on-a-guess.md) | fixed |
| R4 | [A record's "today" was copied as the date of the copy](clock-word-in-a-record.md) | fixed |
| R4 | [Values were parsed in our types and settings, and not as plain SQL would](values-were-parsed-in-our-types-and-settings.md) | fixed |
| R5 | [The generated functions kept a default or a name that had changed](names-in-functions-not-followed.md) | partly fixed |
| R6 | [A trigger that is told its table as an argument was carried to the new store](trigger-argument-missed.md) | fixed |
| R6 | [Invoice numbers repeated, or overflowed, after a move's cutover](move-cuts-formatted-numbers.md) | partly fixed |
| R6 | [Triggers and defaults gave other values after a move's cutover](move-ignores-database-settings.md) | partly fixed |
| S1 | [Privileged code trusted the writer's session](settings-and-search-path-trusted.md) | fixed |
| S2 | [What we created showed more than the dataset's tables](our-objects-widen-rights.md) | fixed |
| S3 | [A few requests ran a node out of memory](requests-that-fill-a-heap.md) | partly fixed |
| S4 | [A controller whose disk hung kept the lead, or honoured revoked tokens](controller-disk-hangs.md) | fixed |
| S5 | [A key ran as a formula, or as a terminal's escape](keys-run-as-commands.md) | fixed |
| S5 | [A router answered 401 to a valid token of another role](wrong-role-got-401.md) | fixed |
| S5 | [A search could read any index of the cluster](search-reads-another-index.md) | fixed |
| H3 | [A connection that a firewall had forgotten stopped lists for good](forgotten-connection-stops-lists.md) | fixed |
| H3 | [A silent agent kept the application's tables locked](silent-agent-keeps-locks.md) | fixed |
| H4 | [In a rolling upgrade, rollback stuck and writes stopped](upgrade-bars-rollback.md) | partly fixed |
| H5 | [After a recovery or a wrong address, no command led on](halt-with-no-way-out.md) | partly fixed |
| H6 | [A restored old store was never readmitted if records of two links had swapped a unique value](swap-across-links-stopped-readmit.md) | fixed |
| H6 | [One locked row in the old store stopped every write of a link](locked-row-stopped-link.md) | fixed |
| H8 | [A NOT VALID check that old rows break stopped a plan](not-valid-check-stopped-a-plan.md) | fixed |
| H8 | [Rows were stored in one fixed order, which valid records could break](rows-were-stored-in-one-fixed-order.md) | fixed |
| H8 | [Two plain transactions deadlocked once their tables were adopted](adopted-tables-deadlock.md) | partly fixed |
| H9 | [`readdress` refused a server that `status` had just called unreachable](readdress-ahead-of-the-agents.md) | fixed |
| H9 | [`readdress` was refused just after `status` had shown the server out of reach](readdress-refused-after-status.md) | fixed |
| M1 | [A search with too many buckets was repeated as if the index were down](refused-search-called-an-outage.md) | fixed |
| M1 | [HEAD failed over HTTP/2](head-had-a-body-in-http2.md) | fixed |
| M2 | [The manual said that a restarted shard always takes plain SQL](manual-promised-sql-without-controllers.md) | fixed |
| N1 | [Bugs for which no fix is known that keeps the other promises](no-safe-fix-known.md) | open |
|  | [A CallableStatement failed for good after a handoff or an error](wrapper-forgets-out-parameters.md) | fixed |
|  | [A body that broke off after `Upgrade: h2c` was passed on as whole](upgrade-cuts-a-body.md) | fixed |
|  | [A pool below the wrapper set a loan up for another tenant](wrapper-borrows-on-another-thread.md) | partly fixed |
|  | [A query's script runs on tombstones, and fails the search](script-runs-on-tombstones.md) | open |
|  | [A removal kept an added column on some shards and dropped it on others](rollback-leaves-shards-unlike.md) | fixed |
|  | [A repair overwrote a good value with its rounded copy](repair-takes-a-rounded-copy.md) | fixed |
|  | [A root row that gives no record was reset by a PATCH, and ended a listing](root-row-that-gives-no-record.md) | fixed |
|  | [A stopping router cut a service's request off](sigterm-cut-a-request-off.md) | fixed |
|  | [A trigger that writes another record missed it after a reshard, or failed during a canary](trigger-reached-another-record.md) | partly fixed |
|  | [A write could not be undone, because a later one had taken its unique value](undoing-met-a-later-write.md) | partly fixed |
|  | [A write's reply was read before the deferred triggers had run](reply-came-before-deferred-triggers.md) | fixed |
|  | [Columns added in different orders stopped a link for good](amend-columns-in-different-orders.md) | fixed |
|  | [Storing only a write's change broke four things](storing-only-the-change-broke-four-things.md) | fixed |
|  | [Threads that shared a wrapped connection lost writes](wrapper-shared-by-threads.md) | fixed |
|  | [amend took the new store's own type or rule for the one that it was to carry](amend-takes-a-namesake.md) | fixed |
