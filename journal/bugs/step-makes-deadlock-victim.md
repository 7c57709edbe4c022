# A step could make a transaction that was already waiting a deadlock's victim
Status: partly fixed. Row: admitted entry 41. Checks: none

## Who found it
[locks-for-steps.md](../locks-for-steps.md) listed three cases that it did not cover. The first was reproduced on PostgreSQL by the test below.

## How it showed
A transaction held a step's second table, and had waited 400 ms for another transaction. The step took the first table, and that other one queued behind it. The first transaction got `40P01`.

## Cause
The step's deadline assumed that nobody's wait had begun before its own, so that nobody would look for a deadlock within 0.8 s.

## Fix
Before it holds a table, and whenever it renews its deadline, a step reads from `pg_locks` when each waiting holder of its tables will look. Each wait ends a tenth of `deadlock_timeout` before that.

## Test
`DeadlockVictimTest.aTransactionWasWaitingAlreadyForOneThatThenWaitsForTheStep`, which fails without the fix.

## Cost
A step that locks several tables reads `pg_locks` once for each try, and gives up a little more often. Not measured.

## What is left
A longer chain of waiters, a session with a shorter `deadlock_timeout` than ours, which no other session can see, and a lock that a step's later statements ask for. None was reproduced.
Only `NOWAIT` rules them all out, and with that a second table that is always in use is never won. The victim's transaction is rolled back whole, and may be retried.

## What failed on the way
A first draft counted every waiter in the database. By reasoning, a server with many slow waits would then never give the step its second table, so it was not kept.
The first fix still counted holders in any mode. An independent tester (a model) kept `adopt` from ending with 30 readers that queued for an unrelated lock (`steps-starved-by-queue-elsewhere`).
Only a holder whose mode is in the step's way counts now. `DeadlockVictimTest.aWaitingReaderDoesNotCutShortAStepThatStopsOnlyWriters` fails without that.
