# A migration's rows in a new table were lost with the old disk
Status: fixed through the port. Check: `group-migrations-own-rows-lost`

## Who found it
An independent tester (a model). A row that a migration had inserted was gone after a restore. A `TRUNCATE` passed too, and every other session's write got `0A000` until `amend`.

## Cause
Only members were captured, and the new store had no place for the rows.

## Fix
`move_newcomers.sql`. [The decision](../tables-that-a-group-does-not-carry.md#a-new-table) has the options and costs.

## Test
`NewcomerTablesTest`. It replaces two cases of `OutsidersTest`, which asserted the refusal.
