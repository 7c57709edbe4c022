# In a move's new store, another spelling of a key set off no action
Status: fixed. Checks: none

## Who found it
It was suspected from reading, and then reproduced in a module test.

## How it showed
After cutover, wrapped SQL changed a `citext` value from `Ann` to `ANN`. Another record referred to it with `ON UPDATE CASCADE` or `SET NULL`. The old store saw that only it would change that record,
so this valid write was undone and refused as a misfit.

## Cause
The trigger that stands in for a key between records compared the values by their type's equality. PostgreSQL compares their bytes.

## Fix
The trigger compares bytes too (move_actions.sql).

## Test
`KeyActionsTest.anotherSpellingOfTheSameValueSetsOffTheAction`. Its three cases failed before.

## Cost
None.

## What failed on the way
Nothing.
