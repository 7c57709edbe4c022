# One controller of a new cluster never became ready
Status: the cause is not known, and the controller now recovers by itself. Row: new. Checks: none

## Who found it
A reviewer of changed tests (a model), in a run of `SearchSuspensionIT` at a load average of about 250.

## How it showed
"controller-1 was not ready after 180 s". It had won term 2 of the first generation, and lost the lead after 1.8 s, before either follower had entry 0. It logged nothing more.
The other two's logs were gone. Twenty-four further starts did not repeat it.

It came twice more in `switchback up`, at a load average of 150 or more. One controller logged "received NOT_LEADER reply with term 3", and another that a leader's term 1 was below its own 2. The full logs were not kept.

## Cause
Not known. We held a first leader's messages until it had lost the lead with an entry that nobody else had, as in the log above. It followed the next leader at once, so that guess was wrong.
A fourth log showed a first leader that had sent nothing for 2.6 s. Holding one that long gave the same lines, and it recovered in 5 tries of 5. So did 7 starts on one busy core.
By Ratis 3.3.0's source, a follower's appends form one chain of futures, so one that fails would fail all later ones. We have not seen that happen.

## Fix
Whatever sticks in Ratis belongs to one id. So a controller that is not ready for 20 s, while a majority of the others are, leaves and joins under a new id, which is as safe as a crash. The time doubles at each try, so a slow catch-up ends.
That also bounds [a voter that is left without a leader](voter-left-without-a-leader.md), if a new term does not help.

## Test
`StalledLeaderTest.aMemberWhoseLogTakesNoEntryAnyMoreJoinsAnew`.

## Cost
A member that no leader can reach gives up its vote after 20 s, where a silent one loses it after 30 s.
