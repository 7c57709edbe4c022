# The demo used up the new server's connections
Status: fixed. The cause is counted from the pools' sizes; the failure was seen once, and not brought about again.

## Cause
Nothing was unbounded, but the bounds did not fit together. Each of the example's two programs had a pool of 20 for each of four shards, and through the port all of those follow a cutover
to the one new server. That is 160 sessions, beside two agents of up to 39, on a server that takes 200. The pools grow only while commits are slow, so it took an overloaded machine.

## Fix
A program's pools now share a bound of 40. The port cannot do that for its clients, since each needs a session of its own. The manual said that a store needs as many connections as
today, which is false where shards merge, and now gives the sum.

## Test
`EnvironmentTest.thePoolsOfFourShardsFitIntoTheOneServerThatTheyMoveTo`.
