# Triggers and defaults gave other values after a move's cutover
Status: partly fixed. Row: R6. Checks: `user-move-database-settings`

## Who found it
It came from real work with the product and from public bug reports.

## How it showed
The same PUT stored German stems and a region before the move, and English ones and NULL after its cutover.

## Cause
`ALTER DATABASE ... SET` belongs to the database. `plan` compared only the time zone.

## Fix
`ReadSettings` finds what the carried definitions read: custom settings by their names in `current_setting`, and the text search and locale settings by the functions that use them. `plan` and `start` refuse while one differs, and give the statement.

## Test
`MovedBehaviourTest.aSettingThatTheTablesReadMustBeTheSame`, seen to fail before.

## Cost
A new refusal.

## What failed on the way
Comparing every setting of both databases would refuse for a logging extension's. A differing time zone is still only a warning, and `DateStyle` and `search_path` are not compared. Those stay a known issue.
