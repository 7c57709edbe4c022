# A held cursor showed a write that had one copy
Status: fixed, unless the statement's text hides the cursor or its function.

## How it showed
A tester, which is a model, stopped a move's new store with a write in flight. `SELECT cents_of(1)` got `40001`, as it should. A cursor `WITH HOLD` over the same call was declared, and gave that write. So did the writer's own cursor, after its commit had got `08007`.

## The cause
The port asks which tables a transaction has used before it commits. A held cursor's query runs at the commit, so its function had used none. And a `FETCH` uses no table at all, so the same question cleared it.

## The fix
If the statement that declares such a cursor calls a function, the port asks again after the commit whether any write is unsettled, and waits for it. If the commit of any held cursor cannot be cleared, the session ends, and the cursor with it.

To ask again for every held cursor would also cover a function behind a view. But it would end the session of each of Django's iterators for as long as any write is in flight in an outage, whatever its table.

## What it costs
One more question for such a commit, in the same packet. In an outage with a write in flight, a held cursor that calls a function ends its session.

## Test
`LastingEffectsTest.butNotOneWhoseCommitDidNotSettle` and `norOneWhoseFunctionReadsAtTheCommitWhileAWriteIsUnsettled`. The first used to expect the session's end only at the `FETCH`, and passed because its stand-in store blamed every table.
