# A new column and a new partition halted a partitioning's rollback
Status: fixed. Row: C1. Checks: `user-partition-rollback-halts`

## Who found it
A model that tried 0.6 as a DBA would, with the archive and the manual.

## How it showed
After cutover, `ADD COLUMN` and then `CREATE TABLE ... PARTITION OF`. `rollback` exited 5 with "t_5000 gained the owner, which contract drops", and the new table went on serving.

## Cause
A look agrees to harmless changes unasked, but only while no other change is unsettled. So a partition that came after the column was still listed as changed when the rollback worked out its amendment.
`RedefinitionSurvey` took the partition's owner, rights and options for those of a table that the plan maps, and asked for the operator's word. In the other order, with a look in between, it passed.

## Fix
Within one store the survey passes over all that came with a new partition. The layouts need not be partitioned alike, and its rows go by our triggers.

## Test
`OrdinaryDeploysTest` draws an order and a choice from 18 ordinary deploys, with or without a look after each, for a widened and a partitioned table. It compares rows and definitions after the rollback and after the next cutover.
It failed without the fix. Eight seeds of each found no second cause; three run in CI.

## What failed on the way
The test first dropped a partition that a foreign key refers to, which PostgreSQL itself refuses.
It was also first saved under the name of an existing class, whose five tests it so deleted. A review of every removed assertion found that, and they are back.
