# A wrapped reader that had a transaction id did not wait for the standby
Status: fixed. Row: new. Checks: `wrapper-read-with-xid-not-confirmed`

## Who found it
An independent tester (a model) of the fixes for standbys.

## How it showed
A wrapped transaction read a commit that the silent synchronous standby lacked, called `txid_current()` or wrote an unlogged table, and its commit returned at once.

## Cause
The wrapper waited for the standby only if the transaction had no id. PostgreSQL waits only if it has written to the log, which no function tells.

## Fix
An id no longer excuses the wait. Each commit tells whether the server has synchronous standbys and `await_standbys()`, and the data source remembers that.
If the last one said so, a transaction with an id calls the function just before its `COMMIT`, in the same round trip. Otherwise it waits afterwards, as a reader does.

## Test
`CancelledCommitTest.norIsItIfItsTransactionHasAnIdAndHasLoggedNothing`, whose two cases failed without the fix, and `aWriteCanBeRunAgainOnceTheFunctionsAreAnEarlierReleasesAgain`.

## Cost
With a synchronous standby, each wrapped write logs an empty message, and a data source's first write to a server waits twice. Not measured.
If a restore takes the function away, the commits under way get `40001`.

## What failed on the way
Rejected on paper: always naming the function, which an earlier release lacks; and a second commit after every write, which doubles the wait for the standby.
