# A routed write that cascaded into a moving dataset was acknowledged with one copy
Status: fixed for routed writes. Row: L9. Checks: `core-cascade-not-settled`

## Who found it
An independent tester (a model) of the core.

## How it showed
Leave requests were moving, with their new store dead. An employee, of another dataset, was deleted through a router. That cascaded into the leave requests, and got 204.

## Cause
To the moving dataset's trigger, that write was unwrapped SQL, which nobody waits for.

## Fix
In an agent's session the trigger raises a warning with its own code, its schema and the transaction's id. After the commit, the agent calls that dataset's `await_carried`, which
returns once those records have no entry in the outbox. After 3 s the write gets 504. A landing whose trigger writes another move's tables waits in the same way, for one round.

SQL that is wrapped for the other dataset is still unwrapped SQL to the moving one.

## Test
`CrossDatasetWriteTest`, whose first assertion failed without the fix.

## Cost
Such a write waits for the other courier, and keeps its lane meanwhile. While that store is down, the other writes of its group get 504 with it. Not measured.

## What failed on the way
Refusing such a move at `start` would have been simpler, but a cascade from a table that stays is ordinary, and `core-two-moves-cascade-wedges` starts one.
