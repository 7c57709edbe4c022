# Across a cutover, two sessions held one advisory lock
Status: fixed

## Who found it
An independent tester (a model). A job took a lock in a `READ ONLY` block at `REPEATABLE READ`. After a cutover a second session got the lock, while the job went on and committed.

## Cause
Such a block gives the gate up, so that a dump holds up no handoff. Its locks stay in the old store.

## Fix
At the end of each of its requests the port asks whether it has an advisory lock. If so it takes the gate again, and a handoff waits for it. If the gate has turned by then, the request's results are taken back, and it gets `40001`.
That costs each request of a report one round trip.

An idle holder meets no gate, and ended up to a second after the handoff. Since 0.7 [the next store keeps its lock from others until then](../running-it-once.md#advisory-locks) (`IdleSessionsTest`).

## Test
`OrdinaryWorkTest.butOneWithAnAdvisoryLockDoes` and the next.
