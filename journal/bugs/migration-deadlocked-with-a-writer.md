# Before cutover, a migration deadlocked with the writer that it had waited for
Status: fixed, unless the block reads that table's rows and then runs a query. Check: `app-lock-deadlocks-with-writer`

## Who found it
An independent tester (a model), with Django's `migrate` beside three writers.

## How it showed
`ALTER TABLE` waited for a writer, which committed. Both then hung for 7 s. The writer got `08007`, and the migration `40001`.

## Cause
The migration got its lock before an agent had read the writer's rows. The port then had it wait, with that lock, until those rows had settled. PostgreSQL cannot see that wait.

## Fix
- A transaction that shuts a table's readers out commits first, and is answered once the earlier writes have settled.
- A query in a block that has run DDL does not wait, if the block has no reader's or writer's lock on a table with an unsettled write, and has fetched none of its pages.

## What is left
A block that has read those pages, if only to validate a rule, must not show what it may have learnt. These were weighed, and none was built:

| Option | Fault |
|---|---|
| Lock the writers out first, settle, and then take the strong lock | It deadlocks with a transaction that has read the table and goes on to write it, which PostgreSQL lets ahead. |
| Take the gate before any DDL | All SQL would stand still for the whole migration. |
| The migration's session packs the rows | It sees its own changes. |
| Each writer packs its records before its commit | It should work, but every write would store its rows twice. |

## Test
`SettlingTest.ddlGivesItsTableUpBeforeItWaitsForWritesThatAreReadFromThere` and the next, and `GateTest.butNotOneThatHasOnlyAlteredTheirTableAndSoKeepsThemFromSettling`.

## Cost
While the new store is down with writes in flight, DDL on their table is applied and gets `08007`, where it got `40001`.
