# Preloading a move's new store

**This is not in the product.** See [what was kept](work-that-never-landed.md).

## The problem
`bin/bench move` took 16 to 23 s where logical replication with its compare takes 3.6 to 4.8, and the aim was half the peer's speed. **That is missed.** On a quiet machine of 8 cores the copy got about 1.3 streams from the throttle,
because the mirror alone takes the median write from 3.5 ms to 12. [A trial](many-links-trial.md) had filled the new store before the attach, for one link and one table, with no throttle and no way to resume.

## The roofline
A row costs 9 µs in the two servers, read back and compared, so 2 million are 18 core-seconds. The load leaves about 4 of the 8 cores, which makes 4.5 s, and the throttle leaves about 2.5 of those. Before the first row
4 s pass, which alone is the peer's whole time.

## The design
| Option | |
|---|---|
| A second engine with binary `COPY`, as in the trial | It saves [0.8 µs a row](plain-rows.md), and would need its own ways for groups, shared reads, row security and a bound in bytes. Not built. |
| **Today's chunks, sent before the attach** | Groups, several links and keys of several columns come with them. Chosen. |
| Store the versions as the copy does, and catch up as after a suspension | That sends only higher versions. A restored old store would also be sent back the preloaded part of what it had lost, half of a transaction perhaps. The model shows both. |
| **Keep the versions apart, and let the range count as uncopied** | No rule of recovery had to change, and the attach may come at any moment, by any path. Chosen. |
| Verify after the attach | A quarter of the work would be back under the mirror. Not built. |
| **Compare in the chunk's own call** | The old store hashes in the chunk's snapshot, and the new one reads its table back. It counts only in that round and readmit. A later record is read back as it lands, as before. Chosen. |
| A plain `CREATE INDEX` before the attach | A restart or a pause attaches at once, and writes would then wait for the whole build. The trial gained no time by it. So the build stays concurrent, and runs beside the catch-up, as does `ANALYZE`. |
| The primary key afterwards | The chunk's comparison needs it. Not built. |

A paused or capped copy is not preloaded, since it may last for days and would have one copy all that time. Nor is one of under 100,000 records on a shard, which ends in under a second either way.

## Figures
`bin/bench move --until verified`, 2 million rows on 8 quiet cores, **one run each**. No request failed, and no history had a violation.

| | First chunk, s | Verified, s | Write p50; p99, ms |
|---|---|---|---|
| Before | 4.7 | 23.3 | 12.0; 219 |
| Preload, with the catch-up throttled like the copy | 4.7 | 21.2 | 8.3; 132 |
| **Preload, with one stream for the catch-up** | 4.3 | **17.3** | 5.8; 139 |
| Before, unthrottled | 4.2 | 12.3 | 45; 1,552 |
| Preload, unthrottled, with no WAL files to recycle | 4.0 | 9.3 | 9.6; 344 |
| The peer, likewise | | 3.6 | 8.9; 310 |

So that is 0.2 times the peer's speed under the throttle, and 0.4 without. Of the 17.3 s, the preload took about 9.5 and the catch-up 3. The slow writes are now two stalls: 0.3 s at the install, and 0.9 at the attach.

`bin/bench database`, 100 tables of 2 million rows in all on 32 quiet cores, took 25.3 s before and 22.6 now, where the peer took 5.7 and 5.2. That is one run each, so the gain may be chance. It was not traced.

With 20 million rows on 32 cores and no WAL files to recycle, one run was verified after 92 s: 4 before the first row, 70 for the preload and 17 for the catch-up and the index. The peer had caught up after 43.5 s, before its compare.
Both were cut off before their reports, so neither has a p99 or a checked history. The throttle gave about 300,000 rows a second, and stalls of up to 100 ms lowered it again and again.

**A wrong guess.** I took the catch-up for too small to matter: 2 stream-seconds, half of them in landing the changed records. It took 7.5 s. It begins with the attach, whose cold code stalls writes for about 0.7 s, and the
throttle laid that to the catch-up and nearly stopped it. So an agent now gives a catch-up one stream at least, as a suspension's has.

**A bug that a scenario found.** While a link preloads, its step is not run again. An old disk from before the move gives no look and so gets no new orders, and only that step installs the move there. The link stayed closed for good.

**A slow readmit that a tester found.** After a restore of the old store, `recall_deletes` asks of each record that the new store lacks whether the copy has passed it, and `has_copied` read all 65 ranges' bounds for each: 1.4 ms a key,
and four minutes closed for 400,000 rows. It now reads the bounds once for a page, and leaves the uncopied keys out first. The same story then took 28 s, in one run on a busy machine. It still lists every record of the old store.

## Before the first row
Each statement of the agent was logged with its thread, under the benchmark's load on a shared machine.

| Seconds after `start` | |
|---|---|
| To 0.35 | The command and the controllers |
| To 1.05 | About 190 queries of the two catalogs, one after another |
| To 1.8 | The rehearsal: our tables and 590 kB of functions are made, tried on a sample, and rolled back |
| To 2.25 | The commit of `start`, the orders, and opening the link |
| To 3.4 | Both installs, side by side. Each makes our tables in 0.2 to 0.4 s, and 810 kB of functions in 0.3. The old table is locked for 37 ms, and each session then plans for as long. |
| To 3.8 | Two looks, whose first reads both catalogs in cold sessions; the report; the readmit's orders |
| To 4.0 | The readmit, the ranges and the round |

No one wait is left to remove, but for the couriers' warming and a look, which the preload has put behind the first row. With many old shards there was one: an agent installed as many at once as it has processors, though its own
share is about a sixth. That fits the 22 to 40 s that 64 shards took on separate machines, behind an agent of 4 cores. It now installs six times as many. That has not been timed on separate machines, and on one host the host's limit comes first.

| Not built | Would save, s | Why not |
|---|---|---|
| Making the functions with `check_function_bodies` off | 0.2, by a guess | A table whose names break a function would fail its first write, and not the `start`. |
| No rehearsal on a sample for tables that move as they are | 0.7 | The design takes its row types from it, and it is what refuses a value that its own type does not accept. |
| Making only the functions that a side can call | 0.2, by a guess | Every template would have to be parted by side. |

## What stands in the way
- The 4 s before the first row. Only a step that prepares a move beforehand would remove them, and the benchmark rightly counts from nothing prepared.
- The throttle holds the preload to 110,000 to 310,000 rows a second, where it could do 500,000. It is slowest in its first 4 s, probably because it makes up for the install's stall.
- At the attach the index build, the catch-up and the mirror's cold code meet on the same cores. Which of them stalls the writes was not traced.
- A shard runs eight streams at most, so about a million rows a second however many cores there are. The index is built in two passes.
- Each row is read four times in the old store: to count it, to measure it, to send it and to hash it.
