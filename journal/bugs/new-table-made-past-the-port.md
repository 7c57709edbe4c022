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

## Later: the look guards every new table
It was L4 of 0.6's known issues: a table that only direct SQL wrote had one copy until `amend`. So had what a direct `TRUNCATE`, `ALTER TABLE` or load did to any new table, and what forced row security hid.

The first plan above is now the rule, since its objection was weak: a migration tool that connects directly is refused anyway when it writes a member, such as its own table of versions.

| Part | What it does |
|---|---|
| A guard, on the table and each partition | It judges the writer as a member's triggers do. It is a statement trigger, enabled always, so it also meets `TRUNCATE` and a replica's session, and it needs no copy of the rows. |
| `newcomers_read.form` | The look reads a table again whenever its name, columns, files or trigger are not as when it was last read. |
| `newcomers_written` | Under `direct_sql: allow` the guard notes a write that the row trigger misses, and the look then reads the table. |
| `row_security = off` | The reading fails where it used to return in silence. Forced security is lifted for it, under the table's lock. If that lock is not free, the port's commit is refused. |

The three regressions above stay away. A table that came with over 1 MB, TOAST included, or over 2 MB of text, gets only the guard until someone writes it. A rename is read under the new name before the old one is forgotten.

Giving a large table the row trigger without reading it was rejected: the text would hold some of its rows, and a readmit would take the others for deleted.
The counts of writes could not stand in for `newcomers_written`, since they arrive late and include refused inserts.

A table that is made directly in the new store after cutover gets the guard alone, since the port already refuses to write it.
At first a rollback left the rows that it came with in silence. They now count as [left behind](rollback-left-settings-behind.md), so a plain rollback is refused until the table is dropped or declared to stay (`andTheRowsThatItCameWithStandAgainstARollback`).

It costs one more round trip in each look at a group's old store, and a transaction for each table that is tended. Five cases of `NewcomerTablesTest` cover it, from `whatIsWrittenOnlyPastThePortGetsItsSecondCopyToo` on.

## What is left
No code of ours runs when a table is made, since an event trigger needs a superuser. So rows that are written past the port before the next look have one copy until that look, or in a large table until its next write or `amend`.
They block cutover meanwhile. If such a write is counted during a `CALL` that commits, the table is taken for one that the call has written.
