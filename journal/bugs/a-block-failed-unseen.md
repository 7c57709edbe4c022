# The port's own question failed a block, and its COMMIT seemed to succeed

**Found by** torture, seed 73709330, in [the last checks](../the-last-checks-of-0.7.md#torture): an acknowledged SERIALIZABLE transaction was lost. 0.6 has the same code.

**Cause.** Before cutover, a read that has waited a second for the new store makes the port ask, inside the client's block, which tables it has used. PostgreSQL may fail any statement of a serializable block, and failed that one.
The port took the failure for "it may have met such a table", and waited once more. If the new store answered just then, the rows were shown with no error.
The client's `COMMIT` then got the tag `ROLLBACK`, as PostgreSQL gives it to any failed block, and pgjdbc reports that as success. A cancel or a timeout of that question would have done the same.

**Fix.**
- The question's caller must now say what to do with its failure. The client gets that error, and the rows are withdrawn.
- For any other such question: a request that leaves a block newly failed, and has had no error, gets `40001`. No test reaches this guard.

**Evidence.**

| | Before | After |
|---|---|---|
| The checker's script, which dooms a block and pauses the new store for just over a second | 1 of 16 tries lost the block. The others hid its error behind "the new store is down". | All 24 got the serialization failure. |
| `ReadsInAnOutageIT.aBlockThatThePortsOwnQuestionFailsGetsThatError` | Failed | Passed |

That test shows that the error is no longer dropped. It does not reach the loss itself, for which the write must settle within a few milliseconds. A version that emptied the outbox by hand did not reach it either.

**Release 0.7 has this bug.** That test was run on it, and failed as it had before the fix: the question's error was dropped, and the client heard that the new store was down.
