# Keeping a table's name
## Problem
An application that nobody may change says `orders`. A plan could only make `orders_v2`, so even int to bigint needed a deployment. The
name has to work before cutover, in the window, after a rollback and after contract.

[The names now change at cutover](swapping-names-at-cutover.md), for the cost that is named below. The rest still holds.

This entry was written afterwards, from the code and its commits. No alternative was built, so none has numbers.

## Options
| Option | Outcome |
|---|---|
| Swap the names at cutover, and back at rollback. | Views, foreign keys and policies follow a table's identity, not its name, so every handoff would have to move them under an exclusive lock. Rollback would be the heaviest step, and a canary has two authorities for one name. |
| Put a view of that name over whichever table has the authority. | `COPY`, row triggers, foreign keys and catalog look-ups treat a view differently from a table, and the application would notice. |
| Leave the name with the old table until contract, and swap once. | Chosen. Both layouts change in one transaction, so the old table is never stale, and cutover already makes the new rules bind. Handoffs rename nothing. |

The cost: plain SQL first meets the new table's types and query plans at contract, the one step that cannot be undone.

## Where the new table waits
In a schema of its own, `switchbacknew_<dataset>`. Index and constraint names are per schema, so they are final from the start, and
contract moves the table instead of renaming each part. An `ON CONFLICT ON CONSTRAINT` goes on working.

## Nothing is left behind
`DROP TABLE` takes triggers, policies and a place in a publication with it, and says nothing. So the check starts from `pg_depend`: whatever
depends on the table, or on a view over it, and is of no kind that contract carries, is refused by name. `plan` also makes the views,
keys, triggers and policies on the new table inside a savepoint, which finds a view such as `total & 1` that no longer fits. Contract
checks again under its lock, because two weeks have passed. The test of the whole is that the database after contract equals one that
was made that way (`ReplacementTest`).

## Locks
An application takes a view before its table, so contract does too. It takes a sequence before the table or after it, depending on
how it gets its ids, so contract alternates that order between attempts.

## What real clients showed
pgbench fails no transaction, in simple or prepared mode. Hibernate with pgjdbc's defaults can fail once for each connection, with
`0A000`, when a prepared statement returns the widened key. A plain `ALTER TABLE` does the same, and nothing on the server can prevent it.
With `autosave=conservative` it fails none. `plan` warns of it by column.
