# A trigger that is told its table as an argument was carried to the new store
Status: fixed. Row: R6. Checks: `admitted-trigger-argument-missed`

## Who found it
The project's own manual listed it as a limit.

## How it showed
After cutover each update got 422, because the audit table was not there. `plan` had given no warning.

## Cause
`plan` looked for tables only in functions' bodies.

## Fix
If a trigger's functions read `TG_ARGV` and put a statement together, the names in its arguments count as names in its body. It then stays in the old store, as any trigger does that uses a table that stays. A carried function that puts a statement together is named in a warning, since nobody can tell what it will use.

## Test
`MovedBehaviourTest.aTableInATriggersArgumentsCountsAsOneInItsBody` and `aNameThatIsPutTogetherIsNamed`, seen to fail before.

## Cost
None.

## What failed on the way
Counting every trigger's arguments would take a column in `tsvector_update_trigger` for a table of that name.
