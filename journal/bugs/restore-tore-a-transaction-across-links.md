# In a reshard, a restore of the old store kept half of a transaction
Status: fixed within one dataset. Found by an independent tester (a model), in `core-split-restore-tears-transaction`.

## How it showed
A transfer between two links committed just after one new shard had stopped, and got `08007`. The old server was restored. The debit came back, and the credit did not. A changed key lost its record altogether.

## Cause
Each link's courier lands its own part, and each link's readmit returned that part alone.

## Fix
Each part takes the others along as [riders](../riders.md), and a readmit completes the transaction from them. A routed write whose trigger wrote another record is now tied to that record too.

## Test
`SplitRestoreTest.aTransactionThatReachedOneNewShardComesBackWhole`, for a parcel and for a deposit. Both failed without the fix. The next case holds that a stale rider changes nothing.

## Cost
Before cutover, a transaction that writes *n* links is sent *n* times. Not measured. One that keeps to a link pays one query a round, and only in a split.
