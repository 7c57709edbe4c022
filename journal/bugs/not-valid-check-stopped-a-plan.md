# A NOT VALID check that old rows break stopped a plan

Status: fixed. Row: H8. Checks: `write-not-valid-check`

## Who found it

An independent tester (a model) of the write path.

## How it showed

`plan` refused its own draft of a retype, with "violates check constraint".

## Cause

`LIKE` makes a NOT VALID check valid. It is used for the draft's twin, and for the copies of the old tables that every plan within one store is rehearsed on.

## Fix

The rehearsal fills its copies without such checks, and then adds them as NOT VALID. A draft drops them from the twin, unless its statement validates one.
Contract adds those that the new table lacks, and `plan` tries that beforehand. Until then the old table enforces them.

## Test

`ReplacementTest.aCheckThatOldRowsBreakStaysNotValid`, and a line of `refusals.yaml` for a check that does not fit the new type. Both failed before the fix.

## Cost

None.

## What failed on the way

Dropping the check from the twin alone was not enough: the error came from the rehearsal's copy first.
