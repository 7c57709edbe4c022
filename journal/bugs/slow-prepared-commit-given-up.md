# A prepared commit whose landing took over a second could never commit
Status: open

## Who found it
An independent tester (a model). A serializable insert of 12,000 rows got `40001` at each try.

## Cause
The resolver took every prepared transaction of that age for an orphan, though its holder lived. A held one got time by its size.

## Fix
The prepared name carries the same time, and one rule says for readers and for the resolver when it is an orphan: its holder has gone, or was silent for that long. The port gives a sign of life every 2 s while it waits for the landing. That counts only where the agents' role may see the session's activity.

That was not enough on a busy machine, where the landing outlasted the router's 8 s for a write, and the router's own question made it a no. A router now waits up to a minute for a landing of over 8 KiB, while it hears from the agent. That part has no test in the project.

The cost is that a paused holder keeps its rows for 4 s, as with a held commit, instead of 1 s.

## Test
`SealTest.aPreparedCommitIsNoOrphanWhileItsHolderWaits`.

## Why the fix was undone
The resolver again takes any prepared transaction for an orphan after 1 s, and the test above has gone with that. With the fix, `WholeTransactionTest.andOneWhoseHolderDiesLosesNoneOfThat` failed:
by reading, a holder that falls silent but keeps its session was left alone for 4 s, and a list, which waits 2 s, got 503. A second try must let lists and drains outwait such a holder.
