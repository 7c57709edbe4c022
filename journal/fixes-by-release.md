# What each release fixed and made faster

These lists were in the [changelog](../CHANGELOG.md), which keeps what you must do when you upgrade. Their figures are those of their time. [bugs/](bugs) has the causes.

## 0.4

Three splits under load were verified in 21, 28 and 44 s, against the last release's 14, 16 and 163 s.

### Fixed

- Before a move's cutover, a routed write was acknowledged before what its trigger or key had written was in both stores. After it, so was one whose landing cascaded into another moving dataset.
- During a canary, a lone write whose landing would change another record was acknowledged. It gets 422, as in a batch.
- A wrapped transaction could commit a value that it had computed from an undone write.
- `RESET ALL` made a wrapped transaction's next write fail, and an earlier `setSchema` came back at a handoff. A lost session's role was replaced by its user.
- A search cluster that was restored together with the first shard, and a rebuild's old layout after a shard's restore, answered with stale documents. A release left the aliases on a copy of the index.
- In a split, a routed write's reply lacked what triggers on the new tables wrote. ETags stood still when a loaded table was renamed and attached as a partition.
- A restored old store stayed closed if a check, a unique constraint or an index had been changed under its own name. A restored dump did not refuse `DROP COLUMN ... CASCADE` during a migration.
- In a move, an exclusion constraint with `<>` on the key was not taken for a rule between records, and another spelling of a referenced value set off no action.
- A store that was restored just as a move ended in it served stale records, and the other store's tables, which had the last copy, were dropped. It now stays closed, and they stay.
- `rollback --all` dropped the rows of a table beside the layout, if one transaction had rewritten and altered it.
- After a recovery of the controllers, a router that had been redeployed since the backup was retired, and a second restore revived revoked tokens.
- A database that was put back in a later one's place, or had only its data restored, was trusted while its server ran: versions were given out twice, and a move stopped.
- A restored old store stayed closed across a swap of unique values, if another table referred to those records.
- No command led on if a move's old server was lost while contract waited, or its new store after a recovery of the controllers to before a cutover.
- A dataset that was adopted afresh after a recovery of the controllers could give its earlier ETags out again.
- A move's new store that was replaced by a database of another collation passed verification with rows missing.
- After a recovery of the controllers, a move that had gained a partition could not go on, `start` of a detached move could stop all writes, and a contracted split could lose an amended field.
- `amend` took an enum's renamed value for an added one if its label was then used again. A disk that still had a dropped partition was never readmitted.
- A readmit held every writer while it went through the records that plain SQL had written since the restart.
- A cutover brought back a search pipeline that had been replaced during the rebuild, and moved an alias whose filter's field had become nested or got another `copy_to`. That alias now gives `alias_does_not_fit`. Common mistakes in a query for which OpenSearch says 500 get its reason with 400, and no 503.
- After a move's cutover, a delete could reach the old store ahead of an earlier write, and cascade there through a row which that write had saved. A routed write's trigger could go by a write that was then undone, and a write that was undone got 200 if another table's deferred trigger had written its record too.
- The wrapper works with `preferQueryMode=simple`, and gives a prepared statement the holdability that was set before it.
- A restore of the controllers sent agents back to a former primary, and revived revoked tokens. Controllers that were started on empty folders retired every router. A leader with a slow disk kept the lead, and committed nothing.
- After `pg_restore --single-transaction`, `rollback --all` kept no rows of a table that the plan had made beside its layout.
- A move's `plan` missed a trigger that reaches other records beside its own, and a sequence's value that a trigger passes through a variable.
- A move's `rollback` did not end while a rule of the new store's own kept a write from being undone. A setting could hide a changed key from the old store.
- A move could not take a new partition once a row of its range had landed in the other store's `DEFAULT` partition.
- An enum's value that was added before another, and dumped before its `amend`, was taken for a rename, which relabelled the rows of an earlier disk.
- A move's `start` did not end under transactions that call `nextval` before they write, nor its contract or `rollback --all` under those that read first.
- Renumbering a record's rows, by the record API or in the other layout, could delete another table's rows or point them at the wrong row.
- After a load with our triggers off, on a table or a partition, a write through the other layout, or a trigger's, replaced the loaded rows.
- With no migration, ETags stood still when a field, an enum's value, a composite or a partition changed what records show.
- A move's store on a disk from before an `amend` served the records of a partition that had been dropped and made again, lacked an added or renamed rule, or stayed closed over a column's second default. One from before a partition's rename [waits for that rename](../docs/schema-changes.md#partitions).
- After a partition had been dropped, detached or renamed during a move, contract could fail past the point of no return, and `start` could not attach the new store again.
- A retype missed a cast in a view over a view that renames the column, and a `REVOKE` in a function that its plan calls. `plan` refuses both.
- An upgrade left the earlier functions beside an added column, if the plan had a `*` or the functions were those of 0.2.
- ETags stood still after `TRUNCATE`, and after an `ALTER TABLE` that rewrote values.
- An upgrade from 0.3 no longer waits for `amend` where a migrating table has gained a column, a rule or another definition.
- A retype from `json` to `jsonb`, or to a `numeric` with a scale, takes values that the new type only spells otherwise. Extended statistics are gathered again after its contract.
- A reply shows what another table's deferred trigger wrote, and a domain in an array is checked in the database's time zone.
- `plan` names a sequence that only the application calls. It refuses a `REVOKE` inside `DO`, and `DISABLE ROW LEVEL SECURITY`, that contract would override.
- An old store's backup was served, and the new store's copy then emptied, if it was restored after a detach or during an empty new store's readmit. A new store on a disk from before a detach was called verified for a second.
- A store that missed two amendments of one enum could not catch up. Nor could a shard that was restored, after contract had ended, to the middle of the copy.
- In a move, `rollback` did not end if another write had taken a unique value that an undone write needed back: under a rule of the new store's own, in a canary, or above READ COMMITTED.
- A move's old store that came back empty stayed closed for good. Once it has its tables again, it is [filled from the new store](../docs/move-recovery.md#schema_lost-the-old-server-is-empty).
- After cutover, an old store on a disk from before `start` took plain SQL for as long as the new store was down.
- `status` and `history` now say when a restart of the old server may have lost a suspension's writes.
- The console could cut over or approve another state than its dialog showed, act on the migration that you had just left, and call a rollback safe while a store was down.
- Raft's port took calls from any local user, or with TLS from any certificate of the cluster's authority.
- A trigger's own message, with any values in it, could reach `status` and the logs. Under another `lc_messages`, a PANIC at commit could be taken for a refusal.
- A large wrapped statement committed, and got `08007` while its backlog was still on its way. A wrapped connection could lose a setting that was made with quotes, or get an earlier value back when its session was lost.
- By default, a move acknowledged writes with one copy while its new store was down, and lost them if the old store was then restored.
- Moves from several shards, and `amend`, work on PostgreSQL 15.20.
- `psql` restores a plain `pg_dump` of an adopted database. To restore one that was taken before the upgrade, first quote the function's name: `sed -E 's/^(CREATE FUNCTION "?switchbacksql_.*\.)begin\(/\1"begin"(/'`.
- The `DataSource` wrapper writes the values that were set, rolls back a `COPY`, takes a session's role and settings through a handoff, and leaves none of them in a pool. It prepares a statement again after a retype's contract, and its reads need no router under a search index. Threads may share a connection, a `CallableStatement` keeps its `OUT` parameters, and a pool sees its own borrower's `InheritableThreadLocal`.
- A search could miss a write by plain SQL, a trigger or a cascade, or show what a silent shard, a contract or a dropped partition had changed.
- One value that an analyzer failed on stopped an index. So did one that a cast such as `::tsvector` failed on; rebuild an index to get that fix. Widening an integer by a migration no longer stops searches.
- An alias could lose its filter, or answer while its layout was suspended. A rollback gave the old layout the new one's search pipeline, and did not name the records that it cannot hold.
- Large records or documents could run every agent out of memory: in `plan`, the copy, a backlog, a catch-up, a readmit, a repair or an index's verification.
- A copy, a step or an index's checkpoint waited for ever on a connection that a firewall had forgotten.
- A move's link was stopped by one byte that is not UTF-8, by a row on the wrong shard, or by wrapped transactions that filled a pooler's pool.
- A listing could not get past a record of over 9 MiB, a very long key, or the end of a link's range in a move to shards that are placed by `ranges`.
- An agent's shards share one budget for the copy, so that many on one machine overload it less.
- HTTP/2 clients that took no replies, a large ticket or search, or a viewer's commands could run a node out of memory.
- A search could read an index that is no dataset's, and one with too many buckets was repeated as if the index were down.
- `amend` refuses a type, index or constraint whose name the new store has for a different one. It used that one, or renamed its values. It also refuses columns that came to a move's old shards in different orders, which stopped a link.
- A move's block of ids fits a column that a trigger fills, and a table in a trigger's arguments counts as one that it uses.
- After a recovery of the controllers, a move could not be detached from a dead new store, and a dataset with an unknown split could not be released. `readdress` did not end a `log_behind` that a wrong address had caused.
- In a move, a changed key, an undone delete, a misfit or a readmit no longer deletes other tables' rows by a cascade. No trigger's error, action or identity column stops a link or its rollback.
- After a move's cutover, a transaction stands or is undone whole, the old store judges each write of a record, and a locked row there holds up only the write that needs it.
- A foreign key's action between records works after a move's cutover. A routed write that cascades into a moving dataset waits for its new store.
- A write of a move can be undone though a later one wants the unique value that it gave up.
- Any role could turn off the fence and your triggers with `SET`, or have its own code run as the tables' owner. One move's landings skipped another dataset's triggers.
- Our views and tables, a waiting table and a move's new tables could show a role rows or columns that the dataset hides from it. For a move that began before the upgrade, compare the stores' grants once.
- A column named `r` no longer hides a difference from a move's verification, and columns named like other words of our SQL break no command. Run `verify` again on such a move.
- Row security that is forced after `adopt` no longer makes records look absent, which turned a move's updates into deletes.
- Records are stored whatever order their rows need: a root may point at one of its own rows, and a unique value may pass from row to row. After a move's cutover, a transaction that adds a row and points at it is no longer undone.
- After a split's cutover, a statement that wrote several tables by an upsert, `WITH`, a trigger or a cascade could lose rows from both layouts, or be refused. So could a transaction that was valid only at commit.
- A routed write [sets only what it changes](../docs/record-api.md#your-triggers-and-keys). It used to undo what a trigger or another client had written, fire triggers on other columns, and delete rows that the record does not show. Mirrors set only the changed columns too.
- Routed writes take columns of a `NOT NULL` domain and of `hstore`, clear a composite's member with `null`, and leave a JSON null as it was read. Their reply shows what a deferred trigger wrote.
- An agent that falls silent in the middle of a statement no longer keeps tables locked: another ends its session.
- `readdress` could refuse just after `status` had called the server unreachable.
- A service route gave one caller another's reply after a backend's `102`, passed on a cut body after `Upgrade: h2c`, and failed on large reply headers, at a backend's `Keep-Alive` time, and at SIGTERM.
- HEAD works over HTTP/2. A router answers 403 to a token of the wrong role, and replaces a connection that a firewall has forgotten. The CLI prints no key's control characters.
- A domain's new default, a renamed identity sequence and a replaced enum were never followed. A renamed type stopped all writes of a migration within one store.
- `rollback --all` dropped the only copy of an emptied old shard's records, and an old disk was served unasked if the new store came back empty. Given while the old server was down, it left no way on that kept every write.
- A dump that was restored while its server ran was trusted: reads went back, and versions were given out twice. So were versions, if plain SQL wrote a restored shard before its readmit.
- After contract, a new store that was restored to the middle of its copy was served.
- Contract's gate missed a writer of the old layout that had been quiet for an hour, and a trigger that uses a table which goes.
- After a move's contract, a sequence that stayed in the old store could give out the new store's values.
- A publication's row filter on a layout's table could fail every update. A step could make a transaction that was already waiting a deadlock's victim.
- After `controllers restore` of a backup from before an `amend`, contract erased the added field.
- After `controllers restore`, `rollback` could report success with slices still cut over, and a new store that had served could be suspended.
- `rollback --all --cancel-blockers` of a move did not end the sessions that held up its last steps.
- For some seconds of a move's contract, neither store enforced foreign keys between records or `NOT VALID` checks, and writes that broke them were acknowledged.
- A move's old tables gave stale reads while contract waited to drop them. Contract now revokes `SELECT` on them first.
- `rollback --all` did not end once the copy had filled a shard's disk.
- A transaction whose snapshot was older than the copy found a replaced table empty after contract, which now waits for it.
- One long transaction could leave a move's cutover, rollback or contract half done, with the application shut out. Overlapping transactions of a second or more kept a restarted shard closed, or a suspended store behind: those steps now hold writers for up to 15 s.
- A move's cutover was let through while unwrapped SQL had a long transaction open.
- One controller's wrong clock could end the window for rollback and delete freeze windows, for good.
- A command that a paused controller held could take effect again much later.
- Two routers with one name shared a place on the roll, so contract passed one that had not confirmed, and one's shutdown retired the other.
- In a rolling upgrade, a rollback could stick, writes could stop after a restart of the new store, and a healthy store could be detached. Upgraded agents now get every shard first.
- A controller whose disk hung kept the lead, or went on honouring revoked tokens.
- A second migration dropped or renumbered rows that the first one's mapping did not show.
- After writes had gone past our triggers, the `repair` that `status` advised overwrote them.
- `rollback --all` could keep a column of `from.add` on some shards and drop it on others.
- `repair --from new` no longer overwrites a value with a copy that the new layout has rounded.
- `rollback --all`, `contract` and `release` dropped rows and values that had no other copy: an added column's, an attached partition's, and those in `repairs`. They are now [kept](../docs/kept-rows.md).
- Rows that came with an attached partition were hidden from reads, or erased by the next write. They are now [carried](../docs/schema-changes.md#partitions).
- `rollback --all` dropped a function that another dataset used, or stuck on such a type.
- A restored old store is readmitted though records of different links have swapped a unique value.
- A transaction that wrote a further table and then its root row could deadlock with another writer of that row.
- A comment before `USING` no longer hides a conversion from `plan --alter`. Contract no longer gives a table's owner back the rights that it had given up. A `NOT VALID` check that old rows break no longer stops `plan`.
- After a contract, a root row for which the plan's `record` gives nothing no longer ends a listing early, and a `PATCH` no longer resets its other columns.
- A plain commit whose wait for a synchronous standby was cancelled could be read or searched, and then be lost at the failover.
- One agent that could not reach the search cluster stopped all searches, and one that could not reach its shard held up a move's `start`. Another now takes over.
- A search that took OpenSearch over 7 s always got 503.
- A script in a search could fail on tombstones, and `significant_terms` counted them.
- A paused agent's late call could move the stable alias to the wrong layout, and a layout that an old disk brought back answered with old documents.
- Adopting an index could erase an inner field that no sampled record had.
- A `document` that shows an integer's width, as `to_hex` does, was stale after that column was widened.
- A much delayed courier could block an index's cutover with the misfit of a deleted record, or bring a deleted document back after a restore of the cluster.
- One value on which a function in `document` failed with `case_not_found`, or with a code of its own, suspended the index. It is now a misfit. An existing layout needs a rebuild for that.
- A stable alias that was lost with its index came back without its filter.
- The aliases of a suspended layout that does not serve went on answering. A slow search that a switch overtook got 503, and so could one with `field_value_factor`.
- Dropping a layout deleted the aliases that could not follow. They are kept on a closed index. An alias's filter is now checked also on a key of a `flat_object`, in a `wrapper`, and in more forms of query string.
- The aliases of a layout that was behind or suspended answered when an agent took over, while a switch waited, in a red index, and on a full disk.
- An alias lost a change that closely followed another. A rollback did not end if the new layout was read-only, or the stable alias's filter did not suit the old one.
- Adopting an index erased an outer field that was first written after `start`. Such a record is now a misfit.
- The `DataSource` wrapper waits for a synchronous standby also if a transaction has an id and logs nothing, and shows the caller's `ThreadLocal` to a data source below it. It takes `SET TRANSACTION DEFERRABLE` and `BEGIN ATOMIC`.
- A client that reset an HTTP/2 connection with many open streams held a node up.

## 0.3

### Speed

- A routed request costs routers and agents a little over half of what it did. Small ones go on a [channel](../router/src/main/java/dev/switchback/router/package-info.java), for which a router opens a second connection to each agent's port, and a busy shard's requests wait about 1 ms to share a call. A router with fewer than four cores serves on one.
- An idle fleet with 40 datasets takes about a quarter of the processor time that it did, because agents [look only when something has changed](../agent/src/main/java/dev/switchback/agent/worker/package-info.java). A database can hold [hundreds of datasets](../docs/limits.md#overload).
- A lone write in a move [brings its own parcel](../docs/internals/moves.md#a-write-before-cutover), and costs the two servers about half of what it did, or two thirds after cutover. One that an agent's crash leaves behind is sent within 200 ms, not 25.
- A write of one record is [mirrored](../docs/internals/architecture.md) with less work, in both directions. Where a plan only alters tables, an `UPDATE` of one row no longer reads the rest of its record.
- Plain SQL costs less, above all on a table that is only adopted. A trigger no longer holds all of a large statement's keys in memory.
- A lone write under a search index [returns its own documents](../docs/internals/search.md#how-it-works), and costs PostgreSQL about a third of what it did. An idle index costs it about an eighth. After a lull, unwrapped SQL may take 200 ms to reach an index.
- A lone routed write or read costs the server about two thirds of what it did. A PATCH of a root row's fields no longer compares the record's further tables.

### Fixed

- While an index caught up, a record that had just been created again could get a new version with no write, so a conditional write got a needless 412.
- With `when_down: wait`, `status` did not name a search cluster that fell silent while nobody wrote.
- An agent that is answering calls is no longer left because a probe of it was late.
- An [overloaded router](../docs/limits.md#overload) served almost nothing, and three slow uploads shut out all large writes. It now sheds by delay, and keeps serving.
  Past about 16,000 connections in a heap of 128 MB, or 5,000 with TLS, it closes the oldest.
- In a move or under an index, one transaction with thousands of unreleased savepoints held up the writes of other records.
- An event trigger that forbids `DROP` [no longer stops](../docs/replication.md#event-triggers) `rollback --all` or `release`.
- Contract undid a `CLUSTER ON`, or an index's options, that changed during a move, and a table's storage settings that changed during a retype.
- `plan` accepted a mapping that casts `'today'` to a date, and gave a raw error for a move or an index just after a column was added.
- On a busy machine, `plan`, `start` and `amend` were refused with `held_up` after one short wait for a lock. They now try four times. The start of a move with many links takes less from the clients' requests.
- A step that locks several tables or partitions gives way before the server would end an application's transaction as a deadlock's victim.
- A crash voids the verdict if a table has been made `UNLOGGED`, and contract keeps a table that was published or subscribed to after its gate.
- `next` in `status` is only ever a command that would be accepted. So it no longer says `amend`, which the blocker `schema_changed` still names.
- What plain SQL writes on an old store that was restored to before `start` [is kept](../docs/move-recovery.md#displaced_writes-two-writes-collided). Where it meets a later write, the one that gives way is saved, and `status` names it as `displaced_writes`. That holds for a backup from before the upgrade too, but there stale records may be named as well, so take a new one.
- An old store that is restored to a disk from a split that was removed is readmitted. For one that cannot be, `status` asks for a later backup, and no longer for `rollback --all`.
- No restore in a move brings a deleted record back, also after a fresh copy, a collection before the move, or a restore of each store in turn.
- An old store that is restored from before `start` is readmitted after an `amend` too, and `--old-store-lost-nothing` is no longer offered while the new store answers.
- A readmit closes a link for a time that follows what the store lacks, and not all that was ever written.
- A move or a retype keeps every value of every type. `json`, `xml` or `point` halted a move, and in a further table `json`, a JSON null or `-0`
  was a misfit. A move that is running at the upgrade keeps those misfits: to be rid of them, run `rollback --all` and start it again.
- An abandoned move leaves the ids where they were, a new store's ids fit the narrower columns that refer to them, and a store that is
  attached again no longer repeats ids that the lost one gave out.
- Contract silently undid an enum value, default, trigger, function or right that changed during a move, and brought back a rule dropped during a retype. With no migration, routed writes kept a column's old default.
- A URL that led to another shard's database, or a `DataSource` wrapper with its pools in the wrong order, had writes acknowledged on the wrong shard.
  Both are now [refused](../docs/commands/readdress.md).
- A stalled shard, link or index slowed or shed other datasets' requests. An agent may now open 4 more connections for each further dataset in a database.
- A drafted `TYPE timestamptz` converted as if the database were in UTC.
- An `ALTER TABLE` that rewrote a table made reads give 404, and made a move or an index delete records.
- A write whose wait for a synchronous standby was cancelled was acknowledged. It now gets 504, or `08007`, and [reads of it wait](../docs/replication.md#synchronous-standbys) for the standby.
- After a restore of the first shard, searches could come from a layout that had been rolled back. They now wait until the switch has been made again.
- Contract dropped a published table unknown to its subscribers. A swap of two columns' names, or of two tables', went unnoticed by a migration or an index.
- Contract lost a subscription's writes, and indexes missed them. So it was with writes through a parent table.
- Under a publication of all tables, a move could neither cut over nor roll back. Such a move goes on after the upgrade. The database owner's `pg_dump` was denied our schemas.
- The copy skipped rows whose key's operators were off the search path, and a respelled key did not reach the other layout.
- An index kept documents that differed from their records after a shard's failover or restore, a table's rewrite or a disabled trigger. It now [catches up before it answers](../docs/search-recovery.md#index_behind-the-index-is-catching-up). Its connections also follow `readdress`.
- `status` and the console told you to retire healthy routers while a shard held a cutover up, and advised steps that would be refused. `next` is now absent until its command would be accepted.
- After an OpenSearch primary failed, a replica could answer searches without acknowledged writes. An agent stayed on a node that was cut off from its cluster.
- An adopted index's second alias went on serving the old documents after a rebuild.
- On a busy machine, a `start` that was sent again began another rehearsal, and these locked each other out. A step also took up to a dozen tries to get its lock, and contract could be refused for good with `not_seen`.
- The `DataSource` wrapper could stay on the wrong schema after a rollback, lost `SET` at a handoff, called `0A000` retryable, and refused `setBlob` as a transaction's first call.

## 0.2

### Speed

- The throttle steers by what routers see, and keeps to a budget of slow writes. A small split, and a move on a busy machine, take longer at a lower p99.
- Writes stall less as mirroring begins. For that, routers and agents run with compiler flags that lower their highest rate by up to 29%.
- A switch holds searches for about one refresh.
- Verification follows the copy, and a plan's tables are made with no lock on the old ones.
- A hot record no longer queues behind an index, nor a move's writes behind a chunk of the copy.

### Fixed

- A stopping agent could apply a write that it had refused as safe to retry.
- A move's index build could stall, and so could an agent whose first connection to a shard broke.
- Contract could be accepted on stale facts while every agent was silent, and leave a dataset closed.
- In a move: after a restore, a repair could delete good records, a record could go uncopied, and verification could run ahead of the copy. Contract could stall for good.
- A `-0` or an array that does not start at 1, in a further table, changed at contract. It is now a misfit.
- A controller whose disk had filled could not restart, and agents ran out of memory under floods of large records.
- A controller that lost power just after it was sent a snapshot could not restart.
