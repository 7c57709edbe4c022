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
With `grant` the check still fails: the disk lacks a role, which is not ours to make. The link stays closed, and `status` names the role.
With `partition` it passed in one run, though this fix does not touch that case.
