# A row in a default partition kept a move from taking a new partition
Status: partly fixed. Checks: none

## Who found it
An independent tester (a model), twice by hand.

## How it showed
One store gained a partition, and a row of its range was written before the other had been amended. The amendment stayed `step_failed`.

## Cause
The row landed in the other store's default partition, and PostgreSQL makes no partition whose rows are there. Nobody could move it by hand, since a mirror is fenced.

## Fix
If that is why the statement fails, the amendment takes out the records that have rows in a default partition, makes the partition, and stores them again, as a landing would
(move_partitions.sql). It is one transaction, under the amendment's lock, and compares all their rows before and after.

It is refused as before where that would leave a trace: a trigger that only this store has, another table or record that refers to those rows, a column that is in no record, or over 20,000 records.

## Test
`DefaultPartitionTest`. Both cases of `theAmendmentMovesItOver` failed without the fix.

## Cost
The tables stay locked while those records are stored, and a publication sees them deleted and inserted. Not measured.

## What failed on the way
Detaching the default partition and moving its rows was dropped on paper: a foreign key to it forbids that, and its return would count as a partition that brings rows.
