# A leader with a slow disk kept the lead, and nothing committed
Status: fixed. Row: new. Checks: `operator-slow-leader-disk-bars-rollback`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
With 4 s for each sync on the leader, and two well followers, `rollback` failed for 75 s.

## Cause
A commit is given up after 3 s, but the watch for a hung disk allowed 5 s, and began again at each flush. It is a relative that the fix for hung disks missed.

## Fix
`DiskWatch.hasHeldUp` times each entry from when it is seen until it is flushed, and a leader steps down once one has waited as long as a commit may.

## Test
`DiskWatchTest.aDiskThatIsOnlySlowHoldsUpTheEntryThatCameDuringItsLastFlush` tests the new method. `ControllerMachinesIT` gives a real leader syncs of 4 s, and fails if the leader does not use it.

## Cost
A stall of 3 s costs an election, where it took 5 s.

## What failed on the way
Nothing.
