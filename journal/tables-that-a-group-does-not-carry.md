# Tables that a group stands for and does not carry

## The problem
[Their rows had one copy, or never moved](bugs/tables-outside-a-group.md). All options but the chosen ones were weighed on paper.

## An extension's tables
| Option | Verdict |
|---|---|
| Make them members | Our triggers need the table's owner, who is mostly a superuser. `CREATE EXTENSION` has also made and filled them in the new store. |
| Refuse any database that has one | It would bar PostGIS, though few users add a row. |
| Compare them, and refuse their writes | Chosen. An extension's own condition for `pg_dump` says which rows count, and the owner may declare that a table stays, as a job's log should. |

## A new table
| Option | Verdict |
|---|---|
| Refuse every write until `amend` | A framework's migration makes a table in one transaction and fills it in the next, so it would stop half way. |
| Amend unasked, after each `CREATE TABLE` | The migration's later steps may rename or retype columns, which `amend` cannot carry for a member. |
| Let only the sessions that made or altered one write it | Chosen. It does not end the loss for those sessions, whose rows a migration can mostly make again. |

## What it costs
- Before cutover every commit of a moving group calls `before_commit`, also with no block, and one that wrote reads the server's locks. The new store did that already. It was not timed.
- An application that uses a new table before `amend` gets errors.
- Until cutover, each look reads the extensions' tables.
