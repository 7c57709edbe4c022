# One busy session kept a step in a new store from ever getting its locks
Status: fixed, by a cause that was not confirmed on the fleet that showed it.

## Who found it
An independent tester (a model) of upgrades.

## How it showed
After all nodes of a cut-over group were upgraded at once, on a busy machine, the step that finishes its foreign keys timed out 65 times in three minutes. `verify` and `contract` waited for it.

## Cause
The step locks the tables one by one. A session's next transaction takes one that the step has yet to reach, and then waits for one that it has. If it goes from a table to both its parent and its child, it defeats either order. Only in an old store did a step first take the port's gate, where that transaction would wait holding nothing.

## Fix
It does so in a new store that serves too, in the same two tries of three.

## Test
`GateTest.inANewStoreThatServesItKeepsTheNextTransactionFromTakingATable`. The tester's fleet rests on timing, and was not run again.

## Cost
From cutover until contract those tries also wait for the port's readers, and hold up new transactions meanwhile.

## What failed on the way
The first guess was that a writer waits for the structure lock in our trigger. It takes none, and a test with a writer of one table passed without the fix.
