# After cutover, DDL that no fact showed was acknowledged, and a rollback undid it
Status: fixed. Checks: `client-view-ddl-passes-after-cutover` `core-swapped-tables-undone-by-rollback`

## Who found it
Two independent testers (models), of the clients and of the core.

## How it showed
A whole database was cut over. A trigger or rule on a view, an index on a materialized view and a composite's new member were committed, and were gone after `rollback`.
Two tables of one shape swapped their names, and the rollback swapped them back.

## Cause
A write of a catalog that the facts describe passed unless the facts differed. That let temporary tables and `TRUNCATE` through, but it made the facts a list of what is known once more.
And facts go by name, so two tables that are alike can change places unseen.

## Fix
`altered_relation` looks for this transaction's own rows in the catalogs of a relation's parts and in its row type, and refuses any that lasts and moves. The facts decide only what is left:
drops, and what an application may make again unchanged as it starts, such as a function, a view's query, a right or a table's trigger.

## Test
`TwoCopiesTest.soIsOneThatChangesWhatNoDefinitionShows`.

## Cost
A scan of six catalogs at each commit that has written one, as for a temporary table. Not measured. DDL that restates a view's trigger, a partition's rule, or a column's default or rights is refused too.

## What failed on the way
A tester of this fix found that it refused a load with the user's own trigger off on a partitioned table, and missed a renamed index of a materialized view. Both are mended, and in the test.

Refusing every own row of a lasting object is simpler, but fails an application that replaces its functions at each start.
