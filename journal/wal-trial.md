# Should moves be rebuilt on logical decoding?

This trial ran on `b1912c30`, which is what "today" means below. Its second step became [row images](row-images.md). Its fourth was not taken: we had left that rule for the bugs of its undo.

## Verdict

**No, not for any kind of move. Take the prototype's applier into today's engine, and keep the triggers.**

Today's move keeps 3.8% of direct on TPC-B. Fed from the WAL, the prototype kept a median of 44%. Fed by a small trigger, with version rows, it kept 33 and 36%,
beside the WAL's 53 and 46. So a leaner way to carry rows gives about nine times, and the WAL a further 1.4.

That 1.4 costs a second engine, a restart and wider rights. And the WAL is weakest at restores and failovers.

## Figures

These are on 7 cores, at scale 20, with fsync and synchronous commit on, and `wal_level = logical` even for direct. Runs took 2 to 7 s on a busy machine.
Direct itself ranged from 5,700 to 11,300 a second, so each share is of the direct runs beside it. **Differences under ten points are noise.** No distant store was tried.

### Peers: TPC-B as % of direct, two runs each

||15, 1 client|15, 32 clients|18, 1 client|18, 32 clients|
|---|---|---|---|---|
|PgBouncer, session mode|70, 56|65, 56|64, 55|55, 57|
|Asynchronous subscription|39, 100|90, 81|128, 86|62, 75|
|Synchronous subscription, `on`|54, 57|**28, 34**|51, 60|29, 34|
|The same, `remote_apply`|57, 65|37, 32|72, 76|26, 34|
|Synchronous physical standby, `on`|73, 70|61, 59|49, 63|76, 61|
|The same, `remote_apply`|41, 70|52, 82|84, 52|61, 58|
|Today's `bench tpcb`: adopted; before cutover; after||36; **3.8**; **3.2**|||

The asynchronous worker caught up within 25 ms of each load's end. Our anchor is the synchronous subscription, about 30%. The goal of 60% is what PgBouncer keeps with no second copy.

### The prototype: the range of all runs on 15

||TPC-B, 32 clients, %|On 18|1 client, %|CPU, times direct|Lone `UPDATE`, ms|Select only, 32 clients, %|
|---|---|---|---|---|---|---|
|Direct|100|100|100|1|0.3–0.6|100|
|Its proxy alone|57–73|75|50–70|1.3–1.8||50–72|
|**WAL, the proxy waits by LSN**|**33–57**|51|24–37|1.6–2.5|1.3–2.3|23–75|
|The same, with the mirror's vouch|32–48|42||2.0–3.2||41–52|
|WAL, with version rows|38–47|34|24–36|2.0–2.6|||
|WAL as a standby, no proxy|29–49|67|28–48|1.8–2.3|1.1–2.0||
|The same, through the proxy|37–43|44|22–32|2.1–2.3|||
|Trigger and log, never trimmed|35–54|51|20–33|1.8–2.7|1.2–2.2|54–67|
|**Trigger, trimmed log, version rows**|**33, 36**||21, 30|2.7–3.0|||
|Our real port, no triggers|49–51||55–56|2.0–2.1|||
|Our real port, WAL as a standby|35–42||35|2.6–2.9|||

In these runs the stores agreed at every comparison. The prototype has no fence, and does not guard a landing by its version. The trigger with versions kept 41 and 39% untrimmed, and 26 and 30% with a first, clumsier trim.

|A million rows in one transaction, s|Direct|WAL|Trigger|Synchronous subscription|
|---|---|---|---|---|
|`INSERT`|1.6, 1.9|10.0, 10.1|13.5|9.4|
|`UPDATE`|4.0, 4.4|13.7, 11.7|21.3|11.8|

The manual gives two minutes for today. With the WAL, readers of other tables still waited 9 to 11 s.

Six kills under load, of the applier, the mirror and the authority, lost none of 18,240 acknowledged transactions.

## How it works

1. The stream gives whole rows in binary, in commit order.
2. The applier takes all the whole transactions that wait, and keeps each row's net change.
3. It sends one binary array for each table and kind of change, with a journal row, in one round trip and one commit. Each statement checks its count of rows. Nothing is read back.
4. If a unique rule objects, it repeats the batch row by row.
5. The proxy holds rows, errors and commits. One question, shared by all who wait, gives the flushed LSN. They go when the applier has passed it.

With a trigger, a round takes what has committed since the last round's snapshot.

## The hard parts

**These agreed under the WAL:** unchanged TOAST values, changed keys, identity and generated columns, rows that change partition, cascades, swapped unique values,
duplicates with no key, `TRUNCATE`, and a load with triggers off.

|Tried|Result|
|---|---|
|**The authority returns on an earlier disk**|The stream resumed with no error, since LSNs are used again. **A write was acknowledged and never reached the mirror.**|
|**Failover on 15**|The slot was gone. A commit that only the standby had was **shown through the port**, and never reached the mirror.|
|**The applier as a standby**|A cancel or a restart showed commits that the mirror lacked. While it was down, a write to another database hung. **So wait by LSN.**|
|`synchronous_commit = off`|Acknowledged before the mirror had it. The port must force a flush.|
|A load of 3 million rows in another database|Our writers waited up to 1.6 and 1.8 s.|
|A table with no key|Once published, its `DELETE` failed until it had `REPLICA IDENTITY FULL`. The mirror then scans it for each such row.|
|Sequences, large objects, unlogged tables, `REFRESH`|Not in the stream. Today's code for them stays.|
|DDL as a logical message|Creating a table, and adding, retyping and renaming a column, agreed. **`DEFAULT now()`, `gen_random_uuid()` and `CREATE TABLE AS` differed, in silence.**|
|DDL past the port|The applier stopped, and so did the port.|
|A slot that nobody reads|It kept the WAL. Under `max_slot_wal_keep_size` it was lost.|
|A copy from the slot's snapshot, beside 2,000 transactions a second|2 million rows in 2.6 and 2.7 s, and caught up by 3.6 s. It was unthrottled and unverified, and cannot resume.|
|A compare beside writes, excusing keys that the journal names|Of 34 and 57 rows that differed, only the planted one remained.|

**Rights.** An owner who is no superuser was refused a slot, a publication of all tables or of a schema, and `session_replication_role`.
Any role can emit a logical message, so DDL would have to be signed. From documents, and not tried: RDS needs `rds.logical_replication` and Cloud SQL `cloudsql.logical_decoding`,
each with a restart and a replication role. pgstream's guide says that Cloud SQL's `postgres` cannot set `session_replication_role`.

The rest of this section is reasoned, and was not run.

**Restore and failover.** Binding each LSN to a run of the server, and checking the slot against the mirror's position, would turn the first two failures into a closed store.
The mirror's journal can then give back what a restored disk lacks. But once the slot is gone, nothing names the commits that the authority has and the mirror lacks.
So the store stays closed for a full compare: some 14 core-minutes in each store for a billion narrow rows, at a measured 0.85 µs.
Failover slots avoid that from 17 on, if they are set up, but old servers are the ones that people move. An outbox is a table, and fails over with its rows.

**A resumable copy** needs DBLog's watermarks in the place of a snapshot, with further rules for unchanged TOAST values and tables with no key.

**Fencing.** The WAL sees a write and cannot refuse it. So each table still needs our trigger.

**After cutover** the old store's yes is needless if it cannot say no: it has the same tables and rules, no other writer, and no key or trigger that joins them to a table that stays.
That holds under either capture.

|Kind of move|May the new store commit first?|
|---|---|
|A whole database, or a closed group|Yes|
|A group with keys to tables that stay|No. The old store may refuse.|
|A mapped dataset|No. A record may not fit, and the WAL gives rows, not records.|
|64 shards to one|Only if each old shard's rules follow from the new one's. It would take 64 slots, and each read would wait for the slowest.|
|A canary, the record API, an index's feed|They need version rows in any case.|

## What each way costs

Today's move has 18,070 lines in its four `move` folders, 13% of the product. About 1,750 lines serve only groups, and 2,400 the seal. The lines that come and go are estimates.

||WAL, for whole databases|The applier in today's engine|
|---|---|---|
|Lines that come|6,000, and as many of tests, simulator and model|2,700, and as many|
|Lines that go|None, while any server cannot restart. Else 1,750 at most.|500|
|Copy, verification, readmit, suspension|A second of each|Today's|
|TPC-B in the product, estimated|30–40%|20–28%, still short of 30|

**Known issues.** Of the 18 that lose data, the WAL itself would end about two: a load into a closed new store, and an earlier disk that undoes a load during the copy.
It would narrow a third, new tables. SQL past the port would still be acknowledged with one copy. The first two would stay in the README, since datasets keep the triggers.

**Committing first** ends more, for whole databases, and needs no WAL: the limit of 20,000 rows; the refusals of committing procedures, held cursors and unpreparable transactions; lost `NOTIFY`s;
`40001` from a lost commit or between SERIALIZABLE inserts; and paused holders.

**The WAL's new risks** are a full disk on the serving store, a lost slot, reused LSNs, stalls from other databases, and DDL that differs in silence.

## What to build, in order

1. **Profile first**. Adoption alone keeps 36%, and the bare port 50%. Those bound everything else. This trial did not take today's 3.8% apart.
2. **Rows in the outbox**. For a group, the trigger appends the row's binary image and version. The courier reads no user's table, and lands net changes as sets, guarded by version.
   Stop reading back: the tables are the same, and verification remains. Anything unusual declines to today's way, as an own parcel does.
3. **One shared round for the port** in the place of `unsettled` after each query and `before_commit`'s copying. Keep today's questions for when the new store is down.
   **Stop here if TPC-B is under 15% before cutover.**
4. **Commit first after cutover, for `group: all`**, beginning with the model. It is step 2 in the other direction. Without it, the two weeks after cutover stay at 3%.

Step 4 is the risk, because we left that rule once, for the bugs of its undo. It needs these rules:

- There is no undo. If the old store refuses a batch, the port stops answering, and `rollback --detach` is the way out.
- The old store's foreign keys and triggers are silent while it is the mirror.
- Reads of the new store wait for a round, and for the old store's vouch.
- After a detach, the new store's unacknowledged rows are overwritten from the old one, whatever their version.

Ship it only once Spin and torture pass. Leave DDL after cutover refused: it could travel in the outbox later, but computed values need their rows sent too.

Reconsider the WAL when 17 is our oldest server: one applier serves both. `wal-trial.patch` makes a folder with the sources and output.
