# A backup from before a detach served while the move was being copied again
Status: fixed. Checks: `restore-before-reattached-copy`

## Who found it
The author (a model) of the fix to [the same restore during a detach](restore-after-detach-won.md), who tried it after `start`.

## How it showed
Back the old store up, write a balance of 100, detach, run `start --paused`, and restore the backup. The link opened by itself, the balance read 0, and
`status` said nothing of it.

## Cause
`start` empties the detached store, and forgot the detach. A readmit then compared the old disk with a new store that had nothing to give it, and opened the link.

## Fix
The migration keeps the epoch of its last detach, and a link's facts give the epoch on the disk of an old server that has restarted. A disk from before the detach
gets no readmit while the link's copy is not whole (`Detaches.predatesEmptiedStore`). It answers nothing, and `status` and `history` show `old_store_restarted`. A later
backup ends the hold unaided, and the statement ends it on the operator's word. A plain restart, or any disk once the copy is whole, is readmitted as before.

In the model such a restore now does take the data back. The mutant `readmits-before-copy` is the old rule, and shows a client a record that went back.

## Test
`DetachesTest.aDiskFromBeforeTheDetachIsHeldWhileTheNewCopyIsNotWhole`, which fails without the fix. `theStatementEndsThatHoldToo` and
`aWholeNewCopyBringsADiskFromBeforeTheDetachUpToDate` show the ways on. The check passes.

## Cost
Such a restore needs an operator. One who has no later backup goes on by a detach, so the writes since `start`, which the readmit used to give back, must be saved from the new
store's tables by hand. The log gains two optional fields, which earlier releases ignore. A move that an earlier release attached again is not guarded.

## What failed on the way
The wrong answer is gone, but the writes are not given back: from `start` until the copy is whole they have one copy, as in a move's first copy. Two ways to keep the second were
weighed, and not built:

- Catch the detached store up in place of emptying it. It may hold writes that were committed after the detach and never acknowledged, which the mutant `readmits-detached` shows being read.
- Set its tables aside until the new copy is whole. That needs twice the disk, and a step that reads records back from tables which no link serves.

A disk from during the detach is still taken as it is. What it lacks never had two copies.
