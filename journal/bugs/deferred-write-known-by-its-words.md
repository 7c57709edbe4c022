# A deferred trigger that wrote through a function in SQL got a false `23503`
Status: fixed. Found by a review.

## Cause
Deferred triggers are [fired again in turns](deferred-rule-checked-too-early.md) if the error came from inside one's write. That was read from the words of the error's context, but for `LANGUAGE sql` it only says "statement 1".

## Fix
Any error whose context has a second line counts. The SQLSTATE alone would not do: a rule can be a trigger that raises anything.

## Test
`DeferredRulesTest.soDoesAKeyIfTheTriggerWritesThroughAFunctionInSql` and `OrdinaryWorkTest.alsoIfItWritesThroughAFunctionInSql`.

## What is left
A trigger that another sets off, and that does not fail, still runs early. An event of ours at the head of the queue could defer the rest again, which would be exact. It has to be queued before the transaction's first write.
At the port's `BEGIN` that would give every reader a transaction id, and our own triggers run too late, or not on the tables that stay. It was not built.
