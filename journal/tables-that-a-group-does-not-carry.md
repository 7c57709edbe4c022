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
| Let only the sessions that made or altered one write it | Built first. Those sessions' rows were still lost, and the application got errors until `amend`. |
| Keep its rows as text in a table of ours that travels | Chosen. No column of it is pinned, and landing, the journal and a readmit needed no change. |

The commit that first writes such a table gives it a trigger, and one that alters it compares it whole. A readmit refills only the tables of which it has brought rows back, so a plain restart
never writes the text over what bypassed the trigger. The trigger cannot be `ENABLE ALWAYS`, since Django's deferred keys bar that `ALTER TABLE` at the commit.

## What it costs
- Before cutover every commit of a moving group calls `before_commit`, also with no block, and one that wrote reads the server's locks. The new store did that already. It was not timed.
- Until `amend` a new table's rows are written twice in the old store. The text and the idle trigger stay until the move ends. It was not timed.
- A disk from before such a table's last form stays closed until it is made again, or its rows are given up.
- Until cutover, each look reads the extensions' tables.
