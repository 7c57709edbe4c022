# Listing the open bugs

## The problem
At 0.7 the known issues named three losses and eleven wrong answers, and two of the seventeen grave entries had a test. A reviewer, a model, found about twenty more that only this journal or the manual admitted,
and four that had been moved to the promises' page as things that happen with no migration too. Most came from reading, and later work had changed the code since.

## What was done
Each was read against today's code. A loss, a wrong answer or a passed right then got a test that is expected to fail, on the cheapest rig that shows it, and each test was seen to fail at its last assertion.
An entry that no run has shown says "by reading". Stalls and refusals that testers had seen on 0.7 were listed without a new run, where the code that they blame had not changed.

The shut alias and `lastval()` are bugs again: with no migration there is no shut alias, and no second table. The other two are [fixed](bugs/codes-that-misled.md).
An uncommitted id that is drawn again went the other way, since PostgreSQL does that after a crash.

## What did not show, and is not listed
| The claim | What was tried |
|---|---|
| A landing in a new store, whose trigger writes a second moving dataset, is acknowledged before that has two copies. | `land` notes such reaches in both stores, in a table that outlasts the functions. `CrossDatasetWriteTest` has that very case, and gets 504. |
| A store that is already in use with no `sslmode` is reached unverified. | By reading: each of a server's sessions asks, and the port refuses the login. |
| A router that slept through a revocation confirms the token after the controllers' restore, and an open Raft connection outlasts a revoked certificate. | Both have been fixed, with tests in `TokensTest` and `SecurityIT`. |
| Folding acknowledges a misfit if `record` reads its tables through a function. | [`plan` refuses such a query](folding.md). |
| A row reaches the wrong shard during `adopt`. | [Fixed](bugs/row-on-the-wrong-shard.md). A load still does. |
| Beside a backup, a hot record fails writes, and three migrations fill the agents' heaps. | [The first](folding.md#a-key-that-refers-to-the-hot-record) is now only slower, and [the second](three-migrations-on-one-machine.md) was garbage. |

## What has no test
| Bug | Why |
|---|---|
| A search misses a change of primary. | It needs a partition of three nodes together with a block on writes. `Primaries.passesBarrier` plainly takes a block for a pass. |
| A standby's logical slot misses folded states. | It needs PostgreSQL 16 and a standby. `folding_rules` asks only the primary's slots. |
| A folded write whose query depends on the rows' order, and gives the same backwards | No plan was found that `plan` takes and that shows it. None was run. |
| A move that 0.6 began | It needs that release's programs. |
| What this release's own fixes left, or their testers found: a concurrent detach, a new partition's `TRUNCATE`, a restore inside contract, a deaf listener, a held cursor, computed SQL, a standby with no feedback, and an unwrapped connection's `08006` | There was no time. |
| Commands trust a revoked certificate. | It needs a fleet with TLS, and a node that poses with the revoked key. No client is given the list. |

`aLostCommitStaysLostOnceItsServerHasForgottenIt` takes a short cut. A server forgets a transaction only after a million more and a vacuum, so the test puts a number that is forgotten already into the slot.

## Small fixes that were weighed, and not made
| Fix | Why not |
|---|---|
| Count a forgotten transaction as lost | An idle slot keeps its last committed one, which would be rolled forward again. |
| Block cutover on a history of scripts that we cannot read | It would also block for any other application's history in that database. |
| Refuse a rollback beside any new table that has pages and that we cannot guard | A monitoring tool's table would bar the way back, and a rollback destroys none of those rows. |
| Prefer a full server's refusal to a standby's | A full standby says the same, and would then hide a dead primary. |
