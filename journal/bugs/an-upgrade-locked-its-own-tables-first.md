# The upgrade of a running move locked our own tables first, and then lost every race

**Found by** `ReleasedFleetIT`, once, on a busy machine. A group that 0.6 had cut over stayed closed for over 15 s after a restart onto 0.7.
That fleet's logs were gone, and it did not recur in 17 more runs. But their logs showed two faults which together would give just that.

**First cause.** The step to move schema 4 added columns to `move`, `links` and `ranges`, at the start of the transaction that then makes the functions, which takes a second or more.
Every look and every write reads those tables. A caller held the fence or an old view and waited for them, and the upgrade then wanted what the caller held.
So it ended in a lock timeout or a deadlock whenever anything had called meanwhile, and held all traffic up in each try. `StoredSchema` had said that no step may lock such a table; nothing checked it.

**Second cause.** A readmit that is repeated finds the new store closed, takes that for a cutover, and stores the types' numbers in a table that only the upgrade makes.
It failed until the upgrade had won. Had a changed table held the upgrade up, the link would have stayed closed for good.

| Option | Fault |
|---|---|
| Take the fence before the columns | No deadlock, but writers wait for the whole second. |
| Tables of their own for the new columns | Every query of the preload gains a join. |
| **Add the columns beforehand, in a short transaction** | 0.6's functions run on the wider tables for a moment. None of them depends on their width. |

A readmit now leaves the numbers alone in a store that has yet to be upgraded. A cutover still waits for the upgrade.

## Evidence
The same case, with the servers' logs kept, on a machine at a load of 150 to 250. Each run upgrades two moves, with no client.

| | Runs | Lock timeouts and deadlocks in a run | Of those, deadlocks |
|---|---|---|---|
| Before | 8 | 10 to 24 | 0 to 3, 16 in all |
| After | 6 | 1 to 6 | 0 |

`UpgradeUnderTrafficTest` has a case for each cause, and both failed without the fix.
