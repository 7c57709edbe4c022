# Cutover's gate did not see an unwrapped writer whose transaction was open
Status: fixed. Row: H1. Checks: `core-gate-misses-open-writer`

## Who found it
An independent tester (a model).

## How it showed
A job wrote the old store of a move each second, and committed every 20 s. `cutover` was let through in the middle of a transaction, and fenced the job out.

## Cause
A writer lists itself by a row in its own transaction. No look sees that row before the commit, and it is forgotten after 5 s.

## Fix
An unwrapped write also takes a shared advisory lock that nobody takes exclusively. Each look adds that lock's holders to the list.

## Test
`LongTransactionTest.anUnwrappedWriterIsListedBeforeItCommits`, which fails without the fix.

## Cost
One more advisory lock for an unwrapped write, and one read of `pg_locks` in each look at a link. Not measured.

## What failed on the way
Nothing. A writer that is quiet for over 5 s between transactions is still not seen.
