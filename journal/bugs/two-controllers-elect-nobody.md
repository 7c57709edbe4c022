# Two running controllers of three elected nobody
Status: fixed. Row: R6. Check: `stress-two-controllers-elect-nobody`

## Who found it
An independent tester (a model). `RejoinTest` had once failed in the same way.

## How it showed
One founder was held up for 2 s. The other two elected a leader, which died. A minute later there was none, and `controllers` named no obstacle.

## Cause
Ratis discards the vote of an empty log once the candidate has a commit, and the empty one is refused for its shorter log. A new generation would have ended that, but only a controller that had been ready counted as having kept running, so the census was in doubt. Each generation has this window. `RejoinTest` founds several in each case, and stops a leader soon after, which fits its failure; that log was not kept.

## Fix
A founder counts as having kept running from the start of its Raft, since its disk then has the origin and all that it acknowledges. `spec/rejoin.pml` has the same rule. The wait for an election is now 10 s and ten censuses. It was 200 censuses, each of which takes a second while a member is paused.

## Test
`StalledLeaderTest.twoFoundersGoOnWhenTheLeaderDiesBeforeOneHasAnEntry`, which gave up after 60 s without the fix.

## Cost
Control waits about 10 s in this case.

## What failed on the way
At first the 10 s held also while every member answered. Three controllers on one busy core then gave their first election up in 7 starts of 7, and were ready after 35 to 55 s. They now have 20 s, and the next try is [more patient](founding-never-ready.md).
