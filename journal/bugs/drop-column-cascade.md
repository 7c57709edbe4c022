# DROP COLUMN ... CASCADE during a migration fails the table's writes, and `status` gave two dead ends
Status: open, but for the advice. Row: admitted entry 39. Checks: `admitted-drop-column-cascade`

## Who found it
The project's own documents admitted it. It was reproduced on PostgreSQL with a split.

## How it showed
A plain `DROP COLUMN` is refused for our views. With `CASCADE` it goes through, and each write of the table fails. `status` said "run amend, or undo the change and run verify".
`amend` refused. With the column added again, writes still failed and `status` said "run verify". Only `rollback --all` brought the writes back.

## Cause
The mirror reads a trigger's rows by position. It names the views on purpose, so that it fails, and does not copy the wrong columns, once a `CASCADE` has taken one.

## Fix
Where one of the views is gone, the fault now says to run `rollback --all`, and why. The writes still fail until then.

## Test
`AlteredTablesTest.aCascadeStopsWritesRatherThanMirrorTheWrongColumns` has the advice, before and after the column is put back.

## Cost
One more query in a look that has found such a fault.

## What failed on the way
No more was built. Only a superuser's event trigger could refuse the statement. Letting writes through unmirrored would acknowledge them in one layout, and after cutover the new one would answer without them.
An agent that removed the migration by itself would drop tables that applications may be using. Following the drop needs a mapping without the column, which is a new plan.
