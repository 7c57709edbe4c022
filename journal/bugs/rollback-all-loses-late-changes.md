# `rollback --all` emptied added columns and reverted rules
Status: fixed. Row: L5. Checks: `swap-rollback-all-empties-added-columns`, `swap-rollback-all-undoes-rules`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
Beside a change that `amend` refuses, two added columns came back null in all 500 rows, and dropped rules and defaults came back.

## Cause
`LateChanges` joined the tables by their keys' text, which differs between `timestamp` and `timestamptz`, and counted nothing. It also had a list of its own of what to carry, which lacked every drop.

## Fix
It joins by the mirror's conversion, and fails unless it has copied every row. Under the lock it takes the renames back, and carries [all that then differs](../what-the-way-back-asks.md). Removed comments stay removed.

## Test
`WayBackTest.addedColumnsFindTheirRowsByAKeyThatPrintsOtherwise` and `rulesAreAlsoCarriedBesideWhatAmendRefuses`. Both failed without the fix.

## Cost
One more scan under the lock, to count the rows.
