# A trigger that wrote after ours made one step of two statements
Status: fixed. Found by an independent tester (a model), with random transactions: `twin-statement-trigger-fails-valid-commit`.

## How it showed
After cutover, a valid transaction that handed a unique value from one row to another got `23505` at `COMMIT`. Its table had a writing statement trigger whose name sorts after ours.

## Cause
Our statement trigger ends a step. The later trigger's write marked that step as open again, so the next statement joined it, and the rows that had been read already kept their earlier content.

## Fix
A step stays ended, and a record that its statement writes afterwards is read again (move_steps.sql). Real foreign keys need that too: the server runs the deeper cascades after the parent's statement trigger.
A dataset told its statements apart by the number of rows written so far, which a cascade changes. It now marks each statement's beginning, as a group does.

## Test
`LateKeysTest.aTriggerThatWritesAfterOursJoinsNoTwoStatements`

## Cost
One more trigger condition for each statement on a dataset's new store.
