# The manual said that a restarted shard always takes plain SQL
Status: fixed. Row: M2. Checks: `move-restart-without-controllers`

## Who found it
An independent tester (a model) of moves.

## How it showed
With the controllers away, a move's restarted old server refused plain SQL, though docs/controllers.md said that a shard takes it.

## Cause
The manual was wrong. A restarted server cannot tell whether its disk is whole, and the other store may hold acknowledged writes that it lacks. A write on top of that would undo one (P1), and its writer would have read less than was acknowledged (P2). Only a readmit, under an epoch from the controllers, can rule that out.

## Fix
The page now names the exception.

## Test
The check reads the page. The refusal itself is unchanged, and `MoveRestoreTest` covers it.

## Cost
None.

## What failed on the way
Nothing.
