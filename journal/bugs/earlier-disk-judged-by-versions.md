# A restored disk brought back whatever had changed with no version
Status: fixed. Checks: `loss-restore-revives-changes` `loss-remade-partition-revives-rows`

## Who found it
The README admitted four forms, each beside the special case that half covered it. An independent tester (a model) wrote the checks.

## How it showed
The old store was backed up. A table was truncated, a column computed anew, or rows loaded with the triggers off. After `start` and `cutover` the backup was restored, and after `rollback` the
earlier rows were served. The hold that [the first fix](restore-undid-truncate.md) added opened as soon as any one statement was repeated, and never saw a load. A partition that was dropped, made again and written to
came back with its earlier rows.

## Cause
A readmit sent only higher versions. All these changes leave the versions equal.

## Fix
Where the disks have no mark in common and one's last mark is the earlier, the readmit compares digests as `verify` does (`Arbiter`). For each record that differs at one version, the earlier disk saves its rows in
`repairs`, and the later one raises its version to the readmit's epoch. The ordinary pass then sends it, with all that it knows of foreign keys and swapped unique values.

An amendment that finds a restarted server breaks that store's journal, and the readmit waits until both stores have one amendment. So a disk from before an `amend` is compared in the same way.
The design's list of least epochs, and the hold that read it, are gone. `spec/disks.pml` has the rule.

| Option | Verdict |
|---|---|
| Note each kind of statement, and hold the disk | Tried in the last release. A load with the triggers off leaves nothing to note, and one counter cannot say which statements were repeated. |
| Land the later disk's record at an equal version | On paper. Every landing's guard would need an exception, and a late parcel could use it. Two contents would also share an ETag. |
| Raise the winner's version | Chosen. No landing changes. |
| Open first, and let `verify` repair | The earlier rows are served meanwhile, and a write on top of one hides the loss. |

## Test
`EarlierDiskTest`: three statements, a load, and the partition in each store. All failed with the comparison switched off.

## Cost
Such a link stays closed for one more pass over its records. That was not timed on a large table. A plain restart has a common mark, and pays two small queries. The records that differed get new ETags.

## What failed on the way
- A second agent that raised the version again, after the first had sent it, left the mirror ignoring the next write. So a version of the readmit's epoch is never raised (mutant `disks-prevails-twice`).
- Values that an amendment has yet to carry also differ at one version, and there the earlier disk may have the only copy. Those records are left to the carrying. This was reasoned, and has no test.
- With an unfinished copy only a part could be mended, which would leave half a table rewritten. One difference then keeps the link closed. If the copied part shows none, the disk is served as any backup would be.
- The guess was that every deleted row would be saved too. A record that is older than the copy, and missing from it, is already taken for a forgotten delete, and goes unsaved.
- The check's own set-up demanded that the disk be held at first, and then repeated a `TRUNCATE`. The disk now opens within seconds, mended, so that step is skipped where it has.

Misfits were passed over at first, and [are compared now](misfit-lost-to-an-earlier-disk.md).
