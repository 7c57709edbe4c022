# After contract, a new store that was restored to the middle of its copy was served
Status: fixed. Row: L11. Checks: `move-half-copied-after-contract`

## Who found it
An independent tester (a model), of moves.

## How it showed
The store answered 404 for records that it had not yet copied. The manual says that it stays closed.

## Cause
Only a link's `open` asked whether the store holds every record. Once the move has ended there are no links, and the shard was made ordinary and admitted unasked.

## Fix
`Installer.leaveMove` asks the same of a new store, before it raises a fence. `status` shows `step_failed` until it gets a later disk.

## Test
`MoveRestoreTest.aNewStoreFromBeforeTheEndOfItsCopyStaysClosedAfterContract`.

## Cost
One query at a move's end.

## What failed on the way
Nothing.
