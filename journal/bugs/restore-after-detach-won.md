# A backup that was restored after a detach won over the new store's later writes
Status: fixed. Row: L17. Checks: none

## Who found it
docs/controllers.md admitted it: after a detach the old store "is readmitted alone, unaided".

## How it showed
On a fleet: back the old store up, write a balance of 100, detach, and restore the backup. The link opened by itself and the balance read 0,
while the new store held 100. `status` advised `start`, which empties the new store.

## Cause
Once a link had reported the detach, any run of the old server was opened alone, on the ground that it has the only copy. That is true only
of writes after the detach.

## Fix
A disk shows by its fence whether it is from before the detach (`Detaches.hasLostDetach`). Such a run is held like any untrusted one: no readmit,
no `start`, no `rollback --all`, and `status` offers no next command. A later backup ends the hold unaided, and so does the statement.

`start` and `rollback --all` of a detached move now also wait for fresh looks, and are refused while an old server is down. Otherwise the new store
would be emptied just as that server came back from a backup.

In the model a detached store that has every write now lets the old one go back to before the detach. The mutant `alone-on-any-disk` is the old rule.

## Test
`DetachesTest`: `aDiskFromBeforeTheDetachIsHeldAndTheNewStoreIsNotEmptied` and `aDetachedStoreIsNotEmptiedWhileTheOldServerIsAway`, which both failed
without the fix, and `aLaterDiskEndsThatHoldUnaided`. The fleet's case was run again, through the hold, the statement and a new `start`.

## Cost
Such a restore needs an operator, even if the new store is gone. `start` of a detached move takes two looks longer.

## What failed on the way
The model's long row `restore-twice` failed at first: a second restore, to a disk from after the detach, kept the data that the first had taken back. That was the
model's way of sparing an only copy, which no real disk does, and the later disk now brings its own data.

The writes are kept, but not given back. A readmit would do that, but a cut-off new store may have committed writes after the detach, and the model's
mutant `readmits-detached` shows one of them being read. It would also have to
take a detach back, on links of which some have since served alone, and still lose what was written after it. No such step was built.

A restore after `start` has attached the move again was later run on a fleet, to a disk from during the detach and to one from before it. Once the new copy was whole, every insert, update
and delete came back. With the copy paused at its start, an acknowledged 100 read 0, and `status` said nothing of it. `start` had emptied the only other copy, so that is the same
as a restore during a move's first copy. That disk is now [held too](restore-before-reattached-copy.md).
