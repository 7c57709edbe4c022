# A statement that asyncpg had only prepared held up a handoff
Status: fixed

## Who found it
An independent tester (a model). A rollback had not ended after 150 s.

## How it showed
After `await connection.prepare(sql)`, `cutover` and `rollback` waited until that connection was used again.

## Cause
asyncpg sends Parse, Describe and Flush, and no Sync. The port had begun a transaction for the Parse, with the gate, and only a Sync ended that.

## Fix
At a Flush, the port rolls back a transaction of its own that has bound nothing. Its statements outlast that, and follow a handoff as any do.

## Test
`HandoffTest.aStatementThatHasOnlyBeenPreparedHoldsNoGate`.

## Cost
Each statement that is new to such a connection takes the gate twice, and one more round trip to the server.
