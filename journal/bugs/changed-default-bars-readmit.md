# A disk from before a column and its second default was never readmitted
Status: partly fixed. Checks: `operator-changed-default-bars-readmit`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
One `amend` carried a column with a default, and a later one another default. A store on a disk from before both stayed at 503.

## Cause
The refit adds the column with its first default, which gives the rows their values. It then took that default for someone's change since `amend` had looked.

## Fix
What belongs to a column that the shard has yet to agree on does not count as altered again.

## Test
`MissedAmendmentsTest.anAddedColumnGetsItsFirstDefaultAsValueAndThenItsLatest`, which failed without the fix.

## Cost
None.

## What failed on the way
The check's other two forms are not fixed. With `grant` the disk lacks a role, which is not ours to make. With `partition` its `DEFAULT` partition has a row
in the range of a partition that it must be given. In both the link stays closed and `status` gives the server's error.
