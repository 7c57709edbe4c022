# An earlier disk's partitions were told by their names alone
Status: partly fixed. Checks: `operator-renamed-partition-hides-records` `operator-remade-partition-revives-records` `operator-dropped-partitions-keys-bar-readmit`

## Who found it
An independent tester (a model), of the operator's tools. The first was a regression of [an earlier fix](dropped-partition-bars-readmit.md).

## How it showed
A move's store came back on a disk from before an `amend`.

- A partition had been renamed in both stores. Its records got 404, and the advised `repair` deleted the other store's copies.
- A partition had been dropped, and made again under its name. The dropped records were served.
- Partitions of two tables had been dropped, and one table refers to the other. The link stayed closed.

## Cause
An amendment keeps the last definition of each name. A rename is one name lost and one gained, so the refit detached the live partition and made an
empty one. No write had brought its rows, so the readmit sent none. A partition that was made again reads as the disk's own does. And partitions were
detached in the order of their names, each keeping its foreign keys.

## Fix
`amend` now notes when a gained partition has no pages on any shard and no shard had agreed on its name (`Redefinition.emptyStart`). Each row of such a
partition comes by a write, which a readmit sends. The note is a redefinition with no statement, so no format changed. `StalePartitions` then decides for a disk:

- If a partition without the note is missing, and would take the place of one that is to go, they may be one table. Nothing is changed, the link stays
  closed, and `status` says to rename or detach it on that server. PostgreSQL itself judges the overlap, in a savepoint.
- A partition that the disk agreed on before its namesake's note is detached, and moved to a schema of its own.
- A detached table loses its foreign keys to the dataset, and a partition that is referred to is tried again after the others.

## Test
`MissedAmendmentsTest`. The three tests of these cases failed without the fix. A fourth holds that a partition which was detached and attached again keeps its records.

## Cost
A disk waits for the operator if its partition has a successor with other bounds, which came with rows.
Such a disk reads the catalog's facts once more under the lock; unmeasured.

## What failed on the way
Telling a rename by OIDs was rejected, since a dump changes them. So was telling a new table from an attached one by the catalog's `xmin`: a script
may create, load and attach in one transaction.

## Later: two more cases open unaided
Since then a readmit [compares an earlier disk whole](earlier-disk-judged-by-versions.md), so it no longer matters whether two partitions are one table.

- A partition that is to go takes the name of a missing one with the same bounds. If that was another table, the comparison gives it the right rows, and saves its own.
- Records that refer to a partition which is to go are saved and taken out first. Each must have been written since, so the readmit sends it again. That is not done if further records refer to them in turn,
  or if a trigger that stays would hear of it.

`MissedAmendmentsTest.aPartitionThatWasRenamedIsNotTakenForDropped` and `rowsThatReferredToADroppedPartitionComeBackAsTheyWereLeft` timed out without this. The first used to expect the wait, which the case after it now holds.
The first try told a rename by the names of the partition's indexes. It never matched, since an amendment does not list the rules that a partition inherits.
The second test also showed that a whole database took any partition that was set aside for a new table, and stayed closed. There it now goes to a schema that no group includes.
