# One controller of a new cluster never became ready
Status: fixed for the cause that fits the logs. Row: new. Checks: none

## Who found it
A reviewer of changed tests (a model), in a run of `SearchSuspensionIT` at a load average of about 250.

## How it showed
"controller-1 was not ready after 180 s". It had won term 2 of the first generation, and lost the lead after 1.8 s, before either follower had entry 0. It logged nothing more.
The other two's logs were gone. Twenty-four further starts did not repeat it.

It came twice more in `switchback up`, at a load average of 150 or more. One controller logged "received NOT_LEADER reply with term 3", and another that a leader's term 1 was below its own 2. The full logs were not kept.

## Cause
A candidate waits 0.8 s at most for votes, and 0.4 s at first, and a leader as long for replies. Where a vote takes longer, for its sync or for want of a processor, no election ever ends, and Ratis warns of nothing.
A run of the tests at a load average of 150 had several clusters that elected nobody in a minute. With each vote held for a second, three controllers never elect. That fits `RejoinTest`'s failures too, but the first logs cannot prove it.

Before that, we held a first leader's messages until it had lost the lead with an entry that nobody else had, as in the log above. It followed the next leader at once, so that guess was wrong.
A fourth log showed a first leader that had sent nothing for 2.6 s. Holding one that long gave the same lines, and it recovered in 5 tries of 5. So did 7 starts on one busy core.
By Ratis 3.3.0's source, a follower's appends form one chain of futures, so one that fails would fail all later ones. We have not seen that happen.

## Fix
A controller whose last run ended before it had caught up draws its timeouts from 0.4 to 5 s. The heartbeats stay as they are, so it runs beside others. It may take that long to notice a lost leader, until it restarts.

Whatever else sticks in Ratis belongs to one id. So a controller that is not ready for 20 s, while a majority of the others are, leaves and joins under a new id, which is as safe as a crash. The time doubles at each try, so a slow catch-up ends.
That also bounds [a voter that is left without a leader](voter-left-without-a-leader.md), if a new term does not help.

## Test
`StalledLeaderTest.votesThatTakeASecondStillElectALeader` and `aMemberWhoseLogTakesNoEntryAnyMoreJoinsAnew`.

## Cost
A member that no leader can reach gives up its vote after 20 s, where a silent one loses it after 30 s.
