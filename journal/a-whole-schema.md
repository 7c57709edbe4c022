# Carrying a whole schema

## The problem
A move carried what its tables use. For a whole database that left behind views, free functions and sequences, and the old views then blocked contract. Foreign keys arrived `NOT VALID`, and a
partitioned table's were refused. The refusals came one stage at a time, and only after `adopt`. The aim is that `pg_dump --schema-only` after contract equals the one from before `adopt`.

## Options
| Option | Verdict |
|---|---|
| Run `pg_dump` and `pg_restore` | Not tried. Agents would need programs as new as the newest server, and the script would have to be taken apart again to guard triggers and hold keys back. |
| **Give the planner more roots** | It already orders objects by what they use. It lacked only a list of everything, and SQL for views and aggregates. |

What it has no SQL for, such as an operator or a foreign table, must be on the new server first, and `plan` names it. Rights on the database and on `public`, default privileges and the database's settings alter
what was there before, which `rollback --all` could not restore. Each is read as the statement that would give it, in both databases, and those that the new one lacks are the refusals.

## What had to give
- **Order.** A view's `GROUP BY` can rest on a primary key, so those keys are now made with their tables. A function can need a table's row type, which no fixed order of drops allows for, so removal takes passes.
- **Keys.** Adding one valid scans its table under a lock. They are added `NOT VALID`, and validated afterwards while writes go on, by the list that a split already used. Before release 18 a partitioned table takes
  no such key. Its partitions get it, and once they are valid the table takes theirs over with no scan.
- **Changes meanwhile.** A move's facts covered only what the tables use, and took a new object for harmless. For a whole database every object is a fact, and one that comes or goes is unsettled.
  That is also what lets contract drop the old tables with `CASCADE`: it asks under its lock that nothing is unsettled.
- **Large objects** fire no trigger. Revoking `lo_create` needs a superuser. So `plan` refuses them, one that comes later is an unsettled fact, and after cutover the transaction that makes one is refused at its commit.
- **Materialized views** are refreshed once, after the copy. Their rows are no records, so [a later `REFRESH` is repeated](repeating-a-refresh.md).
- **Keeping the old database.** Closing it to connections would not end the sessions that it has. Contract's shutter is moved to a schema of its own instead, with a trigger for the statements that plan nothing.

## A later release
The old server prints the SQL, and quotes by its own keywords. `quote_all_identifiers` would have changed every name by which the planner compares tables, so only the words that are new in the
other server's `pg_get_keywords()` are quoted. From release 17 an index is built with no search path. The rehearsal's tables are empty when their indexes are made, so it met no error; the function's text is read instead.

## What a further application showed
MLflow 3.10's 44 tables went from PostgreSQL 15 to 18, back and forth and through contract, under 1,089 requests of which none failed. Two things were wrong all the same.

- `plan FILE` refused every group, and advised running `plan`. The refusal was meant for `misfits --plan`, which `plan` had since begun to call. Our tests had used only `plan --move`.
- The dump differed in five checks. A server prints `state IN ('a', 'b')` on a `varchar` in a form that it reads back as another, so a restored dump differs too. Leaving out one cast makes it read back as it was.

Prefect 3.6's 36 tables, on asyncpg and with enums, then went the same way under 624 rounds of requests, of which none failed. Its dump differed in one line, in which release 18 names a `NOT NULL` whose usual name is too long.

## Tests
`WholeDatabaseTest`, `MoveFilesTest`, and the tutorial in `TutorialsIT`.
