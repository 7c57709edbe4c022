# Before cutover, a migration deadlocked with the writer that it had waited for
Status: fixed for the port's writers. See the end for the others.

## Who found it
An independent tester (a model), with Django's `migrate` beside three writers.

## How it showed
`ALTER TABLE` waited for a writer, which committed. Both then hung for 7 s. The writer got `08007`, and the migration `40001`.

## Cause
The migration got its lock before an agent had read the writer's rows. The port then had it wait, with that lock, until those rows had settled. PostgreSQL cannot see that wait.

## Fix
- A transaction that shuts a table's readers out commits first, and is answered once the earlier writes have settled.
- A query in a block that has run DDL does not wait, if the block has no reader's or writer's lock on a table with an unsettled write, and has fetched none of its pages.

- A block that has read those pages, if only to validate a rule, must not show what it may have learnt, and so does wait. For that, each writer at the port copies its records
  into its outbox entries just before its commit (move_packed.sql). A courier still reads the tables, and uses the copies only if it cannot have them within 20 ms.
  A copy counts only at the version that its record still has, so a deferred trigger's later write cannot be missed.

## Options for a block that reads

| Option | Fault |
|---|---|
| Lock the writers out first, settle, and then take the strong lock | It deadlocks with a transaction that has read the table and goes on to write it, which PostgreSQL lets ahead. |
| Take the gate before any DDL | All SQL would stand still for the whole migration. |
| The migration's session packs the rows | It sees its own changes. |
| A writer packs only if somebody waits for its table | The migration can join the queue between that look and the end of the commit, which on a busy table it mostly does. |
| **Each writer packs its records before its commit** | Chosen. Every write stores its rows twice. |

## Test
`SettlingTest.ddlGivesItsTableUpBeforeItWaitsForWritesThatAreReadFromThere` and the next, and `GateTest.butNotOneThatHasOnlyAlteredTheirTableAndSoKeepsThemFromSettling`.
`AddedValuesTest.aWriteAtThePortTakesThemAlongThoughItsTablesHaveBeenLockedSince`, for a dataset and a group.
On a fleet, 24 blocks that locked, truncated or altered a table and then read it ran beside four writers. None failed, and no write took over 0.4 s.

## What is left
Nothing is packed by the record API, direct SQL, a SERIALIZABLE writer (reading the outbox would fail its neighbours), or a transaction that no parcel holds.
Testers (models) then showed that nothing is packed that is captured during the commit: a deferred trigger's write, and an insert into a table with no key. Check: `brk-deferred-trigger-deadlocks-with-lock`
To pack at each such capture was weighed and not built, since a capture that comes before its change would send a record that is out of date.
The copies are not used while a transaction spans links, or while the old store keeps added values for the new one.

## Cost
Before cutover each of the port's commits reads its records twice and writes them once more, and its courier reads them once less. Not measured.
While the new store is down with writes in flight, DDL on their table is applied and gets `08007`, where it got `40001`.
