# A new, empty table with a cascading key failed deletes of its parent
Status: fixed

## Who found it
An independent tester (a model). A migration added such a table to a moving group. Until `amend`, another session's delete of a parent row got `0A000`.

## Cause
`require_only_members` took a writer's lock for a write, and a key's action takes that lock even if it finds no row.

## Fix
The lock counts only if the server has counted a written row of that table, or does not count. An exclusive lock counts as before.
The counts outlast a transaction until they are flushed, so the refusal asks for a flush.

## Test
`OutsidersTest.aCascadeIntoANewTableIsRefusedOnlyIfItFindsARow`. Its first form wrongly expected `TRUNCATE` of the new table to be refused.
That rewrites the table's row in `pg_class`, and so passes for a migration's work. It is refused for an extension's table, which is now tested.
