# A voter was left without a leader after connections were reset
Status: fixed by a remedy. The place where Ratis waits is inferred, since no thread dump was taken.

The independent check reset one packet in fifty of the leader's connections for 8 s. For the next 90 s, until the check gave up, one follower stayed `controller_rejoining`.
Commands went on, but with no controller to spare.

The leader logged no timeout for that follower, so it had sent it nothing. `StallWatch` saw a sender, and so nothing wrong. In Ratis 3.3.0, `GrpcLogAppender` waits without
a limit for its stream to be ready, and starts a request's timeout only afterwards. That fits the log.

| Option | Verdict |
|---|---|
| The follower rejoins under a new id | It gives up its vote. If only the leader cannot reach it, and then dies, no majority is left. |
| The leader steps down whenever a follower is silent | A controller that is down would cost one election after another. |
| It steps down if a voter answers its census, but not Raft, for 10 s | Taken. Each leader does so once until that voter is ready again, so a blocked port costs few elections. |

`StalledLeaderTest` parks the sender at Ratis's own hold point, and `LeftOutVotersTest` has the rule.
