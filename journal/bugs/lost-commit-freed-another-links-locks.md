# In a merge, a lost commit let a second transaction pass its row locks
Status: fixed

## Who found it
An independent tester (a model). Two transactions each locked two doctors, and took one off call if both were on. The first one's router was killed after the landing, and the second committed too.

## Cause
A seal looked for lost commits only in its own link's slots. The links of a merge share a server, and so its rows and locks. The count of completed commits was shared already, but rises only after the resolver's work.

## Fix
A seal looks through the slots of all of its server's mirrored links, before it reads that count.

It costs each commit in a merge one read of a sequence for each slot in use, which was not timed. A lost commit now gives `40001` to all of that server's writers until it is resolved, which lasts for as long as its own old shard is down.

## Test
`MergingMoveTest.aLostCommitStopsTheWritersOfEveryLinkSinceItsLocksAreGone`. It replaces a test that demanded the bug.
