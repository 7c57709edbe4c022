# A copy that had filled the disk could not be rolled back
Status: fixed for migrations that this release starts. Row: H7. Checks: `operator-full-disk-bars-rollback`

## Who found it
An independent tester (a model).

## How it showed
The copy filled a shard's disk. The runbook's `rollback --all` then never ended, and inserts went on failing. With 2 MB freed by hand it worked.

## Cause
One transaction makes the old layout's functions and drops the new tables. The functions need room in the catalog, and the tables' files go only at the commit.

## Fix
Before it starts to mirror, a migration within one store sets 4 MB aside, or as much as its tables have if that is less. `rollback --all` drops that first, in a transaction
of its own. Contract drops it too. It is a materialized view, so no publication sends it and no dump holds its rows.

## Test
`BallastTest` makes `CREATE FUNCTION` fail as a full disk does, and finds the space freed all the same. It fails without the fix. Only the check fills a real disk.

## Cost
Up to 4 MB of disk and of log for each shard of a migration.

## What is left
Other writers may take the freed space first, and each try that is defeated by a lock uses some of it. A migration that an earlier release started has none.

## What failed on the way
An event trigger that forbids `DROP` left the view behind for good, which `ForbiddenDropTest` showed. It is now shelved like our other objects.
