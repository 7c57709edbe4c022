# A move left Flyway's history behind, and took a collation by its name
Status: partly fixed. Rows: R6, H11.

## Who found it
An independent tester (a model) saw Flyway run old scripts again. The collation's case and `same_database` came from the project's own documents.

## How it showed
After cutover Flyway found no history through the wrapper. With two versions of one collation that sort text keys differently, a move was said to stall for ever; that was not reproduced,
since the one library at hand sorts one way.

## Cause
The history is a table that stays. `plan` only warned of another version, which mostly sorts alike.

## Fix
`plan` refuses until each new shard has `flyway_schema_history` or `databasechangelog`, if the old store does. Each database sorts every pair of ASCII characters and the Latin, Greek and Cyrillic letters,
and `plan` refuses text keys if the orders differ. Another version with the same order stays a warning.

## Test
`MovedBehaviourTest.theNewStoreMustHaveTheHistoryOfASchemaTool`, which failed before. Flyway itself was not run. The refusal for another order has no test.

## Cost
Two new refusals.

## What failed on the way
Copying the history at `start` would go stale in silence. So can the operator's copy: the refusal says to repeat it. A key column's own `COLLATE` is not compared.

`same_database` is left as it is. Two servers are taken for one only if they started in the same microsecond and their databases have one oid and one name. That refuses the plan before anything has
changed, and a restart of either ends it.
