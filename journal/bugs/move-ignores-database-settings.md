# Triggers and defaults gave other values after a move's cutover
Status: fixed. Row: R6. Checks: `user-move-database-settings`

## Who found it
It came from real work with the product and from public bug reports.

## How it showed
The same PUT stored German stems and a region before the move, and English ones and NULL after its cutover.

## Cause
`ALTER DATABASE ... SET` belongs to the database. `plan` compared only the time zone.

## Fix
`ReadSettings` finds what the carried definitions read: custom settings by their names in `current_setting`, and the text search and locale settings by the functions that use them. `plan` and `start` refuse while one differs, and give the statement.
The time zone, `DateStyle` and `search_path` are always compared, since any cast or name may read them. The statement names the role if that has a setting of its own.

## Test
`MovedBehaviourTest.aSettingThatTheTablesReadMustBeTheSame`, seen to fail before, in each of its five cases. `OwnZoneTest` expected a warning for the zone, and now expects the refusal.

## Cost
A new refusal.

## What failed on the way
Comparing every setting of both databases would refuse for a logging extension's. Only Switchback's role is asked, so a setting of the application's own role is not compared.
