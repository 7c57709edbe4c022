# A COPY through a kept CopyManager survived rollback()
Status: fixed. Row: L15. Checks: `wrapper-copy-outlives-transaction`

## Who found it
An independent tester (a model) of the `DataSource` wrapper.

## How it showed
With auto-commit off, a `COPY` through a `CopyManager` from an earlier transaction was committed, though the application rolled back.

## Cause
Between transactions the wrapper puts the driver in auto-commit mode, and it sees no call that goes straight to the driver.

## Fix
After `unwrap` the driver stays in manual mode between transactions. At its next call the wrapper asks the driver whether a transaction is open. If so it runs its begin statement inside that one, and commits and settles it like any other. A session that has been exposed so is cut when the connection leaves it, or the kept object would write through another borrower's session.

## Test
`BehindItsBackTest.aCopyManagerOfAnEarlierTransactionTakesPartInLaterOnes`, seen to fail before.

## Cost
None without `unwrap`. Such a `COPY` runs before the begin statement, so a move's new store refuses it as plain SQL.

## What failed on the way
Nothing was built and dropped. Cutting the session after each such transaction would have been simpler, but costs a login and the session state.
