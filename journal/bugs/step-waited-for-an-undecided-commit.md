# A step could wait 15 minutes for a commit that had no decision
Status: fixed

## Who found it
`WayForwardIT`, once.

## How it showed
Beside an old shard that was down, a step was "waiting for the transactions of pid N (switchback)".

## Cause
Such a commit keeps its locks until it sees that a step waits for them, and looked every 50 ms. A step waits for 25 ms, and then leaves the queue until the holder has ended.

## Fix
A step notes in a sequence when it asked. The commit gives way if that was after it began.

## Test
`SharedSlotsTest.itAlsoGivesWayToAStepThatWaitsOutsideTheQueue`.

## Cost
One `setval` for each try of a step.
