# How far triggers, a courier and seals can go

This trial ran on `b1912c30`, which is what "today" means below. It led to [row images](row-images.md). Its code is in `log-trial-1.patch` to `-6.patch`, which apply to that commit.

**Today's design can be made four to six times faster. It then keeps a fifth to a third of the direct rate. I see no way to half.**

|`bin/bench tpcb`, scale 50, 32 clients|Direct, tps|Adopted|Before cutover|After|
|---|---|---|---|---|
|Release 0.6|8,370|33%|5.4%|4.0%|
|The trial|7,067|50%|24%|23%|
|With 3 port threads, not 8|8,263|63%|33%|20%|

Each row is one run, and ended with equal stores and balanced totals. Everything shared 7 cores of a busy machine, where direct varied from 5,400 to 11,800 tps. **A difference of under a fifth may be noise.** Other figures are at scale 20, in `log-trial-runs.txt`.

## Where the time goes

|Release 0.6, in ms|Direct|Adopted|Before|After|
|---|---|---|---|---|
|TPC-B's CPU, 32 clients: serving store|0.4–0.7|0.9–1.4|6.9–9.7|10–14|
|Other store|||0.8–1.6|3.0–4.2|
|Router and agents, warm||0.4–0.7|1.6–2.3|2.4–3.9|
|One client's TPC-B, in all|1.1|2.2|13.6|17.0|
|Its four writes, with triggers||0.3|2.0|4.0|
|`before_commit`, or the seal||0.03|1.4|2.2|
|`unsettled`, or six looks for orphans|||0.2|1.1|
|Take and landing|||1.4 + 2.8|3.0|
|A lone `UPDATE`|0.3–0.5|0.7|7.9|7.3|
|Calls to an agent; flushes in series|0; 1|0; 1|2; 2|2; 2|

**CPU comes first.** A transaction makes over 100 calls of our functions, and reads each row back several times. `perf` on the trial's code is flat: even a trigger of one expression takes 45 µs under load. So remove statements, and do not tune them.

**Waits come second.** No timer or gathering delay is on this path. Before cutover the `SELECT` waits 23 of 74 ms for a round, and the commit 32. After it, row locks are held across the landing and both flushes, and 11 of 32 sessions wait for one.

**The roofline (an estimate).** Direct costs 0.73 ms of CPU, with pgbench. The port adds 0.5, so an adopted database keeps about 60%. Capture (0.25), applying (0.2) and the agent (0.1) bring that to **40%**. Spare cores do not rescue it: with 4 clients and cores half idle, the trial kept 22 to 26%, since the hops and flushes are in series.

## What was built

- A row trigger notes each **row's image**. In the port's blocks the images gather in a local setting, and one insert appends them to a log at commit. Nothing reads a row again, and there are no version rows.
- The courier takes all that has committed since its **cursor, a snapshot** that the new store keeps. Java nets the changes for each key. One statement for each table and kind of change stores them and compares the result. Nothing is cleared on the way.
- After cutover the seal returns the images, and waiting transactions **land in one commit**. The decision keeps the images, for rolling forward.
- If a transaction has named just one row, by its key, its read waits only if the log has that key.

## What each change gave

Each switch was turned by itself, every 3 s, under one pgbench. The log's runs had 3 port threads.

|Tuning the present capture|Before|After|
|---|---|---|
|As it is|6.8%|4.6%|
|No scan of `pg_locks`|7.7%|5.0%|
|Also no `pack_ahead`, one look at the slots, fewer statements|7.8%|6.1%|

|The log|Before|After|
|---|---|---|
|**Everything**|**31%**|**20%**|
|An insert for each row, in place of gathering|20%|18%|
|Every read waits for a round|23%||
|The port parses its own statements each time|24%||
|The mirror keeps version rows|27%||
|Writers look for orphans at each statement||15%|
|Each transaction lands alone||16%|

The log itself is most of the gain: its first form gave 13 to 25%, and 15 to 17%. A lone `UPDATE` now takes 3.3 to 4.2 ms before cutover, and 2.4 to 4.2 after. CPU in the serving store is 1.2 to 1.5 ms before, and 1.7 after.

An adopted table now has one trigger, not four. With kept statements that gave 40 to 63%, against 34 to 60%.

**No clear gain:**
- A second lane of landings (17% against 20%), or two calls under way in place of eight (19% and 20%).
- Not asking `unsettled` while writes are settling.
- Sparing the seal its look at the catalogs (reverted).
- Dropping the vouch, which breaks a promise and was only timed: 23% against 20%.

**Not built:** overlapping rounds, binary images, and landing from the router. The agent takes about a tenth of the CPU.

## Checks

- Beside two writers, each acknowledged or shown value was sought directly in the other store. None of 2,597 writes and 4,781 reads was missing. With the read's wait turned off, the same check found 137.
- 71 sealed holders were killed. All 2,100 acknowledged transactions stood, none of 487 refused ones did, and the stores ended equal.
- A rule that only the old store had refused its write. A savepoint, a changed key and 4,901 rows in one statement arrived right.
- `bin/test` and Spin were not run.

## What the trial skips

It must not ship.

- **Everything that goes by versions:** writes during the copy or a verification, a readmit from an earlier disk, and catching up after a suspension or detach.
- Foreign keys, users' triggers, partitions, deferrable keys, and sequences' values. `TRUNCATE` and new tables still use the outbox, in no order with the log. A take has no size limit.
- Any role can read or forge the settings that hold the images and the checked fence. `RESET ALL` fails a writer.
- A gathered transaction has no guard cursor, is not checked for held cursors, and gives its slot the top xid even under a savepoint. With the new store down it gets `08007`, not `40001`.
- Kept statements do not outlast `DEALLOCATE ALL`, and a client could replace them.
- New tables are found by a rising oid. Reads of one row are found by a pattern, and only for integer keys.

## What to build, in order

For groups only. Datasets with a record API keep their versions.

1. **Cheap fixes.** Drop `pg_locks` from everyday commits, read the slots in one statement, and look for orphans only in readers. That gives a seventh to a third more, for little work.
2. **The log in a table, its cursor, and shared landings.** About 20% and 18%. Model it first. The copy must take each chunk at a known cursor, or the mirror must keep versions until the copy ends, which cost about a seventh.
3. **Kept statements**, safe from the client, and port threads in step with the cores.
4. **Reads of one row**, in the port's lexer. This helps only those who read by key.
5. **Gathering**, with a keyed digest over the setting, and only for roles that may read whole rows.

Finished, with the safeguards back, I estimate **25 to 30% before cutover and 20 to 25% after**. If a busy database must keep half, this design is not enough. After cutover the old store must say yes before the commit, so capturing from the WAL would not help there.

### Rules that change

|Rule|Becomes|New mutants|
|---|---|---|
|1, 2: write, land|A landing moves the cursor by compare-and-set. A cursor is valid in one run of the old server.|No compare; a cursor from another run|
|2: the fence|A session trusts its check until a counter rises under the fence's lock.|It rises outside the lock|
|2: the copy, verification|They compare at a cursor, not at a version.|A chunk older than the cursor|
|3: read|It waits only for its key. A writer hears of a lost commit at its seal, so it may read past one.|A second row named; an early note of the cursor|
|6: readmit|The log replaces the journal. Keys since the last common mark come from the later disk.|Trimming past a mark|
|7, 8: forget, suspend|No tombstones. The log grows during a suspension, and past a bound the copy starts again.||
|`commit.pml`|One commit holds several decisions. Rolling forward is once for each xid.|Half a batch; rolling forward twice|

### What goes

For groups: version rows, the outbox, `pack_ahead`, `late_posts`, deferred keyless capture, tombstones, and most of steps, units, deposits and `group_plans.sql`. Datasets still use most of that code, so **the product grows** unless they follow. The trial adds about 1,400 lines.

### Risks

- Recovery is the best-tested part, and rests on versions. Rebuilding it is most of the work.
- Netting loses the order that foreign keys, unique swaps and triggers which stay behind need. Those tables need an ordered, slower path, which was not timed.
- After cutover a hot row is bound by its lock. Commits took 7.6 ms with 32 clients, which is some 130 a second for one row.
