# An old store that was restored across a swap of unique values stayed closed
Status: partly fixed. Row: new. Checks: `core-restore-meets-swap`

## Who found it
An independent tester (a model) of the core.

## How it showed
Two records traded a unique value in three writes, and the old store was restored to a disk from before them. A table that stays refers to both. The readmit failed for good with "cannot take back record".

## Cause
A readmit lands only the sum of the writes. A swap then needs a delete and an insert, which the foreign key forbids.

## Fix
As its last try at the records that it holds back, a readmit does what their writer did (`park`). It gives each unique column that is to change a spare value, and then the right one, in one transaction.
The spare is the first that the column takes: null, a number or time past the others, the text with a random beginning, or a UUID. The records are read back as in any landing.

## Test
`MoveRestoreTest.aSwapIsTakenBackThoughATableThatStaysRefersToItsRecords` rotates three values in three columns. `aSwapWaitsWhileATriggerThatStaysWouldSeeASpareValue` has the way on past a trigger. Both timed out without the fix.

## Cost
A landing that updates several rows of a table reads one more setting. Not measured. A logical subscriber is sent the spare values, inside that transaction.

## What is left
No value is made up where something could keep it: in a column that a foreign key refers to, or in a table with a trigger that stays. The operator can disable that trigger for a moment.
A column that takes no spare value still waits, such as one that is `NOT NULL` and a foreign key itself.

## What failed on the way
The first version parked only the column of the rule that had just refused a row. With several rules a row can wait for one value while it holds another, and the test of three columns never ended.
