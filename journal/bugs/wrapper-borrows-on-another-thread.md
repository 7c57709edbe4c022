# A pool below the wrapper set a loan up for another tenant
Status: partly fixed. Row: new. Checks: `client-wrapper-borrows-on-other-thread`

## Who found it
An independent tester (a model) of the clients.

## How it showed
Over a pool that takes its tenant from an `InheritableThreadLocal`, one tenant read another's rows, and its own row was stored as the other's.

## Cause
The wrapper borrowed on cached threads, which keep the thread-locals of whoever first made them.

## Fix
Each loan is taken on a new thread, which inherits from the caller. A pool that reads a plain `ThreadLocal` still sees none. That is a known issue: only the caller's own thread has it, and a login to a dead server cannot be interrupted, so borrowing there would keep the application from following a detach.

## Test
`PooledSessionsTest.aPoolSeesWhatItsBorrowersThreadHandsDown`, seen to fail before.

## Cost
Starting a thread for each connection that is used. It was not measured.

## What failed on the way
Nothing.
