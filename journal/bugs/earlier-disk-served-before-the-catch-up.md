# A disk from before a detach served unasked in three more cases
Status: fixed.

## Who found it
The README admitted two, which were left over from [the hold](disk-from-before-a-detach-served.md). The third was found by reading.

## How it showed
Writes were acknowledged during a detach, and the old store was restored to before it. It was readmitted with no command if `start` had been run and the catch-up had not ended, or if another server's detach had been lifted.
So it was if a second detach had followed with no catch-up between, and nothing was written during that one.

## Cause
The hold lasted only while the move was detached, and the agent's word was compared with the last detach alone.

## Fix
A reattachment lists the links whose writes have one copy (`withOneCopy`). A link leaves the list when it has caught up, or when `start` gives its writes up. Until then a disk from before the detach gets no readmit.
A disk from before an earlier detach needs the agent's word for that one too.

## Test
`DetachesTest`: `butUntilItHasCaughtUpThatDiskWaitsForALaterOneOrForStart`, `soDoesOneThatComesWhileAnotherServersDetachIsLifted` and `andOneThatLacksTheWritesOfTheDetachBeforeTheLast`.

## Cost
Such a restore needs an operator, even if nothing was written. The log has one more optional field, and a move that 0.5 attached again is not guarded.
