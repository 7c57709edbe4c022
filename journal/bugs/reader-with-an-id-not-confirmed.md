# A wrapped reader that has a transaction id does not wait for the standby
Status: open. Row: new. Checks: `wrapper-read-with-xid-not-confirmed`

## Who found it
An independent tester (a model) of the fixes for standbys.

## How it showed
A wrapped transaction read a commit that the silent synchronous standby lacked, called `txid_current()`, and its commit returned at once.

## Cause
The wrapper waits for the standby only if the transaction has no id. PostgreSQL waits only if it has written to the log.

## Fix
None yet.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
