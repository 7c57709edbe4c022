# Deploys in the window

**This is not in the product.** See [what was kept](work-that-never-landed.md).

## The problem
All DDL was refused from a group's cutover until contract. The way round was `rollback`, the migration, `amend` and `cutover`, which restarted the window, and dropping a column took a new copy.
A team that deployed weekly never reached contract.

## The options
All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Repeat the transaction's SQL in the old store | `now()`, sequences and triggers run twice, and the stores differ. |
| Let the usual capture record the rows between the statements | Our code is generated for one shape of each table, and our views pin its columns. It would have to be generated again after each statement, inside the client's session. |
| Always roll the client's transaction back, and replay it in both stores | One path, but the session loses its settings, temporary tables and notifications, and each statement runs three times. It is kept for a holder that has died. |
| Record the statements, with the rows between them as images, and generate once at the end | Chosen. See [the patch](deploys.patch). |

A deploy is numbered as an amendment, so the rule that stores at different amendments exchange nothing, and the readmit's choice of the later disk, cover it with no change.

## The numbers
Some 40 deploys on tables of a few hundred rows took the client 0.7 to 2 s each, on a busy machine. That includes waiting for the one before to be taken in. No large schema has been measured.

## Wrong guesses
- A view that filters `pg_class` does not keep a function in the outer query from seeing the rows that it filters out.
- A trigger's guard was compared as text, which the new store prints with its names bound. It read as a change of the user's.
- Dropping the old functions inside the deploy deadlocked with the agents' looks. They are set aside, and dropped later.
- The writes ahead of the first statement were taken as all captured. A deferred trigger captures the inserts into a table with no key.

## What stands in the way
- **Before cutover, and for a list of tables, the earlier mechanism stays,** with its special cases for new tables and added columns. The old store commits first there, so it cannot refuse what the new one will not take.
  A deploy would have to land in the mirror first, also during a copy and a suspension.
- A deploy pauses the whole database, and the whole database is verified again. Both could be narrowed to the tables that it names, once code is generated for one table at a time.
- A restored disk replays the deploy and then takes rows by key. That needs each table's number and key to stay, hence `deploy_missed`.
