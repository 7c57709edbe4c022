# A leader with no majority kept the lead while requests came

**Found by** CI, at a load average of about 200.

**How it showed.** `RejoinTest.twoRestartWhileTheThirdRunsOn` gave up: for 60 s, the controller that ran on refused reads without naming `controller_silent`.

**Cause.** Ratis 3.3.0 checks a leader's majority only when its queue of events has been empty for the longest election timeout, and each new entry is an event. After a run that elected nobody, that timeout is 5 s (64cfea77), and a caller that keeps trying adds an entry every 3 s. So the leader never stepped down, and a census that finds a leader names no obstacle and founds nothing.

With the long timeout forced on and the third controller made leader, the test failed with CI's message. It is not proved that CI's run went this way, since its log mixes several tests. That log does show four groups that gave up their first generation as this test began.

**A wrong guess** was that the change of voters between the two stops was to blame. By the code, a census with no leader names the obstacle with or without that change.

**Fix.** `StallWatch` makes the check itself: a leader steps down once no majority has answered for 5 s.

**Test.** `RaftMemberTest.aLeaderWithNoMajorityStepsDownThoughRequestsKeepComing`, which failed without the fix. `RejoinTest` is unchanged.

**Cost.** One more look at Ratis's role in each round of `Membership`.
