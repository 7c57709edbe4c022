# A move's restored old store brought back what a TRUNCATE had removed
Status: fixed, by [comparing content](earlier-disk-judged-by-versions.md), which replaced what follows. Row: new. Checks: `operator-restore-undoes-truncate`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
The old store was backed up, and a further table truncated or a column computed anew. After `start` and `cutover` the backup was restored. It was readmitted, and after `rollback` the earlier rows were served again.

## Cause
Such a statement raises [the shard's least epoch](version-stood-still.md), and no record's version. A readmit compares versions alone.

## Fix
The design of a move has each old shard's least epoch. A disk from before `start` with a lower one is not given the move, so its links stay closed with `old_disk`, before anything is changed.
The way on is a later disk, or the same statement again, as for a disk that lacks a column. The readmit then sends the records that were written since the backup.

## Test
`RemovedMoveRestoreTest.soDoesOneThatLacksAStatementWhichNamedNoRecord`, with a `TRUNCATE` and a rewrite.

## Cost
Such a disk needs an operator, and until then unwrapped SQL on it is only noted, not fenced. That also holds where the epoch was raised by a statement that changed no value, or by an earlier move that spread another shard's.
The design has a new optional field, and keeps its format.

## What failed on the way
Sending every record was dropped on paper. A landing passes over a record whose version it has, a truncated root leaves no tombstones, and before the copy has ended the new store lacks records too.

Not covered, by the code:
- Any such statement that awaits its epoch on the disk, or any altered column, is taken for all that it missed.
- A statement that had yet to get its epoch when `start` made the design, and a move that an earlier release designed.
