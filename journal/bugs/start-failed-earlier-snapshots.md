# A move's start failed writers whose snapshot was from before it
Status: fixed for the port

## Who found it
An independent checker of transactions (a model's), with no fault: 2 to 4 transactions in each run of a group.

## How it showed
A REPEATABLE READ or SERIALIZABLE transaction that had only read when `start` committed got `40001` at its first write.

## Cause
The fences are rows, and an earlier snapshot sees none. The step locked the tables against writers, so it waited for nobody who had yet to write.

## Fix
It locks the port's gate first, as a handoff does. Transactions that queue there have no snapshot yet, and run again once the gate has turned.

The first version waited three times for half a second and then went on, so that no report could hold up a start. Its test hung with and without it:
the step that attaches the new store already waits for every transaction of the port. So the bound protected nothing, and went.

Direct SQL holds no gate. With `direct_sql: allow` it still gets `40001`.

## Test
`GateTest.aStartWaitsForASnapshotThatCouldNotSeeItsFences` in the PostgreSQL store.

## Cost
The port's readers now stand still during that step too.
