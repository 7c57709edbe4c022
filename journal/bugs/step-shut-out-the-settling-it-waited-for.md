# A step waited for a transaction of the port's that was waiting for the step
Status: fixed before any release.

## How it showed
`bin/torture --seed 27362 --duration 3m`, at a load of 130 to 190, failed for progress. A group's amendment took three minutes in the old store, and `status` blamed one session of the SQL port.

## Wrong guess
That the port had left a transaction open. The server's log shows that session in new transactions throughout: it was only the last holder of the latest try.

## Cause
A wait in a circle, of which the server sees only two parts:

1. The step has the structure lock, and waits for a table.
2. A transaction of the port's has written that table. It may have read an unsettled write, so the port withholds its answer until that write is in the new store.
3. The agent's call that would settle it waits for the structure lock.

Each try therefore lasted its whole patience. The history has a pause of about 2.5 s in acknowledged writes at nearly every try, and the log has the agents' calls giving up after their 2 s, some 0.4 s before the step. More patience cannot help. On a quiet machine some try soon finds no such transaction; with twelve busy sessions on a few rows, hardly any does.

## Fix
While a move's old store serves and has a mirror, a step first locks the port's gate, as a handoff does. The port's transactions end while settling still works, and new ones wait at the gate, holding nothing.

Readers hold the gate too, and a long one must not stop a step that needs only the writers out. So the first try, and every third, goes without the gate. Such a try can still meet the circle, and costs one patience.

Taking the tables before the structure lock was not tried: our own writing calls would then hold that lock and wait for a table.

## Test
`GateTest.aStepsSecondTryLetsWritesSettleForTheTransactionThatItWaitsFor`. Without the fix, the settling call fails with a lock timeout.

`GateTest.soDoesItsFourth` shows a try without the gate, as an expected failure. Trying the gate first each time was rejected on paper: behind a long reader it would double each try's pause.
