# An application's migrations while its group moves

## The problem

A move stays reversible for two weeks, and a framework deploys migrations all the while. Unlike a dataset's owner, nobody chooses their form: Django adds a
`NOT NULL` column with a default and drops that default in the same transaction, and it drops tables with `CASCADE`.

## The options

| Option | Outcome |
|---|---|
| Carry DDL in the writer's transaction, by an event trigger | Only a superuser can make one, and managed servers give none. Not tried. |
| Have `amend` remove the move and start it again | It would take any change, but each deploy would cost a whole copy, with one copy of each write meanwhile. It stays as the way on for what `amend` refuses. |
| **Extend the design by an annex** | Chosen. |

## Before cutover

The catalog's facts are read for the tables that the group's file stands for now, so a new table blocks cutover and contract as a new column does.
`amend` plans the group afresh and keeps what the new store lacks, as an `Annex`: tables, their types, a block for each sequence, and the foreign keys for
contract. A key holds its table's name and not its number, so nothing stored changes. No trigger has seen the new tables' rows. Their keys are listed under the
lock that adds the triggers, and are then sent as an added column's values are. That listing is why such tables may hold only 100,000 rows. Reopening the copy for their range would lift
the limit, and was not built.

Other datasets refuse a column with no constant default, since the rows that exist would differ between the stores. For a group the new store's rows get any
value that the column holds, and then every row is sent again. Nobody reads that store meanwhile, and a handoff waits for what is owed.

The row's key is fixed in the design. Working it out on each server was wrong: a new unique index, or a new column of a table with no key, would have changed it
in one store before the other.

## After cutover

The change is refused at its commit, which the port always asks about. The first version looked for locks on tables outside the group, and so let
`ALTER TABLE` of a member through; its test caught that. Now the server's counts of written catalog rows say whether to compare the facts, so an ordinary commit reads no catalog.
