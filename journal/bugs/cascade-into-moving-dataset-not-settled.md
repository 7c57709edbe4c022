# A write that cascaded into a moving dataset was acknowledged with one copy
Status: fixed. Row: L9. Checks: `core-cascade-not-settled`

## Who found it
An independent tester (a model) of the core.

## How it showed
Leave requests were moving, with their new store dead. An employee, of another dataset, was deleted through a router. That cascaded into the leave requests, and got 204.

## Cause
To the moving dataset's trigger, that write was unwrapped SQL, which nobody waits for.

## Fix
In an agent's session the trigger raises a warning with its own code, its schema and the transaction's id. After the commit, the agent calls that dataset's `await_carried`, which
returns once those records have no entry in the outbox. After 3 s the write gets 504. A landing whose trigger writes another move's tables waits in the same way: see [the landing's own bug](landing-cascade-not-settled.md).

For SQL that is wrapped for the other dataset, the trigger adds its dataset to the setting `switchback.reached`. The wrapper reads that in the statement that commits, and then
waits in the same way, or gives `08007`. It cannot see a write that a deferred trigger makes at the commit itself, and an earlier release's wrapper does not ask.

## Test
`CrossDatasetWriteTest`, whose first assertion failed without the fix. It has the server's side of a wrapped write too, and `SettlingTest.aWriteThatReachesAnotherMovingDataset...` the wrapper's.

## Cost
Such a write waits for the other courier, and keeps its lane meanwhile. While that store is down, the other writes of its group get 504 with it. A wrapped one waits up to 3 s, so one that leaves a longer backlog there gets `08007`. Not measured.

## What failed on the way
Refusing such a move at `start` would have been simpler, but a cascade from a table that stays is ordinary, and `core-two-moves-cascade-wedges` starts one.
