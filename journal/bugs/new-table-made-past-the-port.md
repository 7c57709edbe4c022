# A new table that was made past the port lost a procedure's rows, and its first writers deadlocked
Status: fixed. Found by independent testers (models), in `rec-procedures-rows-in-new-table-lost` and `app-new-tables-first-writers-deadlock`.

## How it showed
A migration tool made a table by a direct connection during a group's move.

- A `CALL` that committed between its batches moved rows there. After a restore the deletes came back and the inserts did not.
- Two transactions on the port inserted into it. The first `COMMIT` waited for the other, and one got `40P01`.

## Cause
Such a table's rows were kept as text only by a trigger, which the first writer's `before_commit` made. A procedure's commits never come there, and `CREATE TRIGGER` raised a writer's lock.

## Fix
The text no longer depends on the trigger. `read_newcomer` makes it equal to the table, and those who call that take turns at a row of `newcomers_read`.

| Who | When |
|---|---|
| A commit on the port | As before, but it makes the trigger only if it can have the lock at once. |
| The port, after a procedure that committed | For each new table whose files, columns, trigger or counts of writes are not as before the call. A failure is `08007`. |
| An agent's look | It makes the trigger that the writers could not. |

## What failed on the way
The first plan had the look give every new table its trigger, which would have ended both bugs at once. But the trigger refuses direct SQL, so a migration tool would have failed between its `CREATE TABLE` and its `INSERT`.
An advisory lock for the turns would have let a REPEATABLE READ writer copy rows a second time. The row gives it `40001`.

The first version that landed also had the look copy any new table of up to 1 MB that direct SQL had changed, and had each committing `CALL` read every table with no trigger. A tester (a model) found three regressions within 20 minutes:

| Check | What happened |
|---|---|
| `brk-readmit-empties-renamed-new-table` | A table outgrew the bound and was renamed. Its text was forgotten, and a readmit took that for the deletion of 30,000 rows. |
| `brk-look-copies-toasted-table` | The bound left TOAST out, so 323 MB were copied, and the port stood for 79 s. |
| `brk-call-copies-unrelated-table` | A `CALL` that wrote one row copied 200,000 of another table. |

So the look copies nothing unasked any more, and the port compares each table's state before and after the call. A table that the port had written could lose its rows to such a rename before too, so its text now stays until it has been read under its new name.

## Test
Four cases of `NewcomerTablesTest`, from `whatAProcedureCommitsThereOutlastsTheDisk` on, and `OrdinaryWorkTest.andWhatItHasCommittedIsKeptAndSettledEvenIfItThenFails`.

## Cost
One more query in each look at a group's old store until `amend`, and two more transactions for each procedure that commits. Until the table has its trigger, each commit reads it whole. None was timed.
A writer above READ COMMITTED gets `40001` if its snapshot is older than the table's last such reading.

## What is left
A table that only direct SQL writes has one copy until `amend`. If such a write is counted during a `CALL` that commits, the table is taken for one that the call has written.
