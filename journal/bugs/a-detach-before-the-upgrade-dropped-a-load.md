# A detach that came before the functions' upgrade dropped an earlier release's load

**Found by** `TakeoverIT`, which failed once in about ten whole runs: the removal had kept 3 rows, and not all 1,007.

**Cause.** No release before 0.6 marked a load with our triggers off in a move's new store. So one is presumed if that store is serving when its functions are replaced.
But the agent replaces them in one thread, and takes the controllers' give-back in another. If the detach came first, the store was closed and kept 0.4's functions for good.
The removal then asked nothing, and dropped the tables with any such load. It was the product's loss, and the test was right.

**Relatives.** A readmit also closes the store before the upgrade can see it serving. A `rollback --detach` while the store is down leaves it open, and never upgraded.

| Option | Fault |
|---|---|
| Report `earlier_release` only once the functions are replaced | It mends only the give-back. An upgrade that a changed table holds up would leave cutover's gate open. |
| Keep every row of every earlier move | A move that never cut over would leave a whole copy of its tables behind. |
| Read "has served" from a fence's stamp | A readmit gives a mirror and an authority the same stamp. |
| **Note that it was serving, before a close or a readmit** | One statement more, only for a move that 0.5 or earlier began. |

The upgrade and the removal now ask the same question: it is serving, or has that note.

**Evidence.** With the upgrade of the functions switched off, `TakeoverIT` failed as it had in the whole run, and passed with the fix; one run each.
`EarlierMoveTest` has the three endings on a store that is made to look like 0.5's. All three failed without the fix.

**What that left.** The note is made by today's agents. A store that 0.7's had closed, or that was rolled back under 0.5, had none, and its load was still dropped.
So the removal also keeps every row of such a move if it was ever verified, as a cutover requires. One that was verified and never cut over now leaves a copy behind too.
`EarlierMoveTest.aStoreThatAnEarlierReleaseClosedKeepsItsRowsIfItMayHaveServed` shows it.
