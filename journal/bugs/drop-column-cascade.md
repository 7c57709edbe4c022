# DROP COLUMN ... CASCADE during a migration failed the table's writes
Status: fixed, by a refusal. Row: admitted entry 39. Checks: `admitted-drop-column-cascade` `ddl-cascade-gets-through-after-restore`

## Who found it
The project's own documents admitted it. It was reproduced on PostgreSQL with a split.

## How it showed
A plain `DROP COLUMN` is refused for our views. With `CASCADE`, which some frameworks always write, it went through, and each write of the table failed. `amend` refused, and putting the column back did not help.
Only `rollback --all` brought the writes back.

## Cause
The mirror reads a trigger's rows by position. It names the views on purpose, so that it fails, and does not copy the wrong columns, once a `CASCADE` has taken one.

## Fix
The statement is refused. An event trigger would need a superuser, but the server has one rule that `CASCADE` does not lift: a partition's foreign key may not go without its table's.
cascade_stop.sql makes an empty partition whose key rests on an index that goes with any of our views. Its table's key rests on another index, which goes only with one of the dataset's tables.
So a column cannot be dropped, and a table or a schema still can. The error names the two empty tables, and their names say what to do.

A dump has only the table's key, so after a restore both keys rest on one index. Each look asks for that state, and makes the two keys anew, ahead of the readmit.
If an event trigger forbids dropping them, the agent logs it and tries again when the event triggers change.

Where a view is gone all the same, the fault says to run `rollback --all`.

## Test
`AlteredTablesTest.aCascadeDropsNoColumnUntilTheMigrationHasEnded`, which failed before, and passes on PostgreSQL 15 and 18. Two tests of what follows such a drop now lift the refusal first,
and are otherwise unchanged: `oneThatGetsThroughStopsWritesRatherThanMirrorTheWrongColumns` and `RedefinitionTest.whatIsDroppedAndAddedAgainVoidsTheVerdict`.
`StandInsTest` lists every foreign key of the database, and now leaves these out by name. A user's tools will list them too.
For the dump: `AlteredTablesTest.norInARestoredDump` and `ForbiddenDropTest.aRestoredDumpRefusesACascadeOnceWeMayMendIt`.

## Cost
A new refusal, with a clumsy message, which a plain `DROP COLUMN` now gets too. Each generation of a migration's functions has three more empty tables, and each look one more question to the catalog. Not measured.

## What failed on the way
It rests on the server's attaching a partition whose key uses another index than its table's. If a later release compares those, the refusal is lost and nothing else.

The first try kept the backup role from `pg_dump`, since we gave it no right to a partitioned table of ours. `BackupTest` caught that.

Letting writes through unmirrored would acknowledge them in one layout. An agent that removed the migration by itself would drop tables that applications may be using. Following the drop needs a new plan.

A tester of this fix (a model) showed on a fleet that a restored dump had lost the refusal. No arrangement was found that a dump keeps: it leaves out a partition's keys and triggers,
and a partition's index cannot depend on more than its table's does. So the statement still gets through between the restore and an agent's first look.

The table whose name the error shows first had spaces and a semicolon in it. The simulator's twin stores could not copy that, and neither might a user's script, so its name now needs no quotes.
