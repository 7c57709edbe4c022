# A commit that had lost its holder read as absent, and was then applied
Status: fixed

## Who found it
An independent tester (a model). Of 100 commits after cutover that got `08007` and were applied, 23 first read as absent. A client that reads and then repeats would pay twice.

## Cause
Writers were stopped by a lost commit's slot, but readers were not, and nobody was stopped by a prepared transaction whose holder had died. The resolver finishes both up to a second later.

## Options
| Option | |
|---|---|
| Every read waits for all that was sealed before it | It would also cover a holder that is only slow. But under steady writes each read would take as long as a commit, and one paused holder would stop all reads for 4 s. |
| The vouch looks at the slots | A second store in each round. The vouch also runs beside the read, so it would have to compare the count of roll forwards, and fail every open reader after one. |
| Only `enter` refuses | Sessions that have entered never ask again until the gate turns, which is after the roll forward. |
| **The store is asked in the read's own packet, before its snapshot** | Chosen. It costs no round trip. |

## Fix
An **orphan** is a sealed transaction that has aborted, or is prepared and whose holder's session has ended. So a prepared transaction's name now has that session's process id. A link with an
orphan refuses routed calls, which routers retry, and the port's requests wait. A holder that gives up ends its session before it tells its client.

The port asks in a transaction of its own ahead of the client's. Inside it, the question would take the snapshot too early, and its wait would hold the gate against a readmit.

A commit whose holder is alive, or whose death the server has not noticed, is still under way, as on any server. That lasts 4 s at most. A list reads the old store, and can likewise miss a landing that is still running.

## Test
`SealTest.nobodyReadsPastALostCommit` and `norPastAPreparedOneWhoseHolderHasGone`, `HolderTest.aReadShowsTheOrphanThatItHasWaitedFor`, and `HeldCommitIT`. The model's `commit-reads-past-orphan` is the old behaviour.
