# A rollback restored a rule that had changed under its name
Status: fixed. Row: L5. Checks: `swap-rollback-restores-earlier-check`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
A check was dropped and added again with another value. After `rollback` the earlier one was back.

## Cause
On a replaced table only a rule that had gone counted as a change. The next look took a changed one as agreed.

## Fix
Any change of its definition counts, its validation too. `amend` and the way back drop the other table's, and carry it as a gained one. Primary keys, exclusions and deferrable rules, which were silently left behind, are built under the lock.

## Test
`WayBackTest.rulesAreCarriedByContent` failed without the fix.

## Cost
Such a change now asks for `amend` before cutover or contract.

## What is left
A change that 0.5's functions have already agreed cannot be told from the plan's own.
