# Checking searches, and racing `_reindex`

**Problem.** A search shows no version, and may show none of our fields. Nor is it one more linearizable read: PostgreSQL commits before
the index has the write, so a read by key may be ahead of a search that began later.

| Option | Why not, or why |
|---|---|
| Put the version in the example's documents | A `document` query cannot read it, and the check would trust the product's own label. |
| Feed searches to the checker of reads by key | False alarms whenever a read by key is ahead of the index. |
| **Work out the record from the document's stamps, and order searches among themselves** | Kept. |

The first two were rejected by reasoning, not by a run. Each write's stamp shows in the name and in the last period's pay, and the rest of a
record follows from the seed. So the lab rebuilds the whole record from a document, and a document that differs anywhere is garbled. The
replies of the record API give each content its version. Working forward in time, each search takes the oldest version that fits, above
every write acknowledged and every search ended before it began. An index that is read directly is held to the same rule, with no waiting
for it to catch up. `SearchCheckerTest` has a history for each way to fail.

**What it gives up.** Searches ask by id, so the check says nothing of analysis or ranking; the demo's query for Neill covers the tokenizer.
A write in doubt may show or not, so the check does not prove that such a write reaches the index in the end. `verify` does.

**What its first run found.** The demo ran on a machine with a load average of 180, where holds passed 300 ms. The old layout was then
reopened under the intent's epoch, and the next try opened the new one under the same epoch: 1,963 reports of one epoch with two layouts.
The old layout now reopens at its own epoch.

## The peer

`_reindex` needs a full source index, and so do we. A fleet for each side, as `split` has, would build that index twice for each run, so the
sides share a fleet. The peer goes second, on a server whose code is the warmer for it.

A whole throttled copy for each rate tried would take minutes, so the trials last 5 s and the time is extrapolated. The first trials had a
slice for every 10,000 documents a second and batches of 250, and reached only half of their cap (11,892 of 24,804 a second, on 40,000
documents and a busy machine). They now have twice the slices and twice the batch, may be capped above the unthrottled rate, and count by
the rate that they reached.
