# An exclusion constraint with `<>` on the key was taken for a rule within one record
Status: fixed. Checks: none

## Who found it
It was suspected from reading, and then reproduced in a module test.

## How it showed
After a move's cutover, under `EXCLUDE (seat WITH =, id WITH <>)`, one record took a seat that another's unsettled write had given up. That write could then not have been [undone](undoing-met-a-later-write.md).
By the same mistake, `plan` did not warn that such a rule holds only within each new shard.

## Cause
A rule that had all of the key's columns counted as one that no two records can break, whatever it compared them by.

## Fix
Only a column that is compared by `=` counts, in move_freed.sql and in the survey of a table's rules.

## Test
`MergingMoveTest.aRuleThatComparesTheKeyByAnotherOperatorIsOneBetweenRecords`, and `MovePlanTest`'s case "a rule that keeps records apart by their keys". Both failed before.

## Cost
Such a table now pays for the guard of freed values, as under any other exclusion constraint. Not measured.

## What failed on the way
Nothing.
