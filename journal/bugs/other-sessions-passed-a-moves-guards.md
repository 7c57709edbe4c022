# Another dataset's session passed four of a move's guards

**Found by** an independent tester (a model), who read [the first fix](session-read-another-datasets-copy.md).

| How it showed, in a session of `a` | Cause | Fix |
|---|---|---|
| It read `b`'s abandoned copy after `rollback --all --detach`, or while a reader held up the drop. | The port asked only about datasets that the routes showed moving. | The store lists its own neighbours. A session asks after it has entered one that has any, and whenever a move leaves the routes. It goes on asking until the answer names none. |
| A cursor `WITH HOLD` read `b`'s detached copy. | Its query runs in the commit, after the check, so no scan had been counted. | With such a cursor, a lock on the table counts. |
| `ALTER TABLE b ... USING pay * 100` passed after cutover, and the rollback undid it. | Only a session's own seal looked for DDL. | `links_read` makes the same check, for what moves alone. The session's other tables may change. |
| It read `b` on an old store that had come back on an earlier disk. | `links_read` did nothing in an old store. | There it refuses from a restart until the readmit. |

**Rejected.** To ask in every request of an old store would have cost the usual extraction a round trip. Doubt begins only with a restart, which ends every session, so the first request is enough.
To turn the neighbours' gates when a move is installed would have had two datasets' steps lock each other's gates.

**Care taken.** The port runs whatever `links_read` it finds, so it takes only those in schemas of its own owner, or that the routes name. The look at the fences gives its locks back at once. A copy that is dropped during the call is taken for gone.

**Tests.** Four cases of `MergingMoveTest`, and `RoutedDatabasesTest.aSessionAsksAboutOtherCopiesUntilItsStoreKnowsOfNoneAndAgainWhenAMoveEnds`. The tester's four scripts failed before the fix, and pass.

**Cost.** One more round trip in each session when a move ends, and in each request while an abandoned copy lies in its database.

**Left open [until 0.7](../running-it-once.md#neighbours).** An old disk from before `b`'s `start` knows nothing of the move.
A second tester showed that a procedure that commits is not checked at all (`procedure-reads-detached-copy`): it has committed before the port can ask.
To refuse every such procedure would stop a dataset's own jobs for as long as a neighbour is being copied, so that was not done. Only a guard in the store, such as a policy on the copy's tables, could see each read. It was not tried.
