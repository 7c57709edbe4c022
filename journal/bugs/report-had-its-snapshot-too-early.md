# A report on the port got 25001 for its `SET TRANSACTION`
Status: fixed

## Who found it
An independent tester (a model), as a lead.

## How it showed
With no move, `BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY` and then `SET TRANSACTION DEFERRABLE; SELECT 1` in one string.

## Cause
Such a block gives the gate up, and first takes its snapshot. It was spared that only if its first message was a single `SET` or `LOCK`.

## Fix
So is one whose first string has a `LOCK`, or sets how the transaction reads.

## Test
`LikeAServerTest.aReportHasNoSnapshotBeforeItsFirstQuery`.

## Cost
That block holds up a move's start, as it does if the statements come one by one.
