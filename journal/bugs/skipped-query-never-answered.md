# A query that the server had skipped was never answered
Status: fixed. Check: `core-lost-commit-hangs-other-session`

## Who found it
An independent tester (a model) of the core, while it was trying something else.

## How it showed
After a move's cutover a router died with a commit landed. A block on another router then sent a simple query, and got neither rows nor an error.

## Cause
The port's own statement ahead of the query failed, so the server skipped everything up to a Sync. The port had sent none, since it was waiting for the ReadyForQuery that a simple query brings anyway.

## Fix
`Dues.failed` hands back whoever waited on a skipped query, and the port sends a Sync for them. That holds for every statement of the port's, whatever made it fail.

## Test
`HolderTest.aQueryThatTheServerSkipsAfterAFailedStatementOfOursIsAnswered`.

## Cost
None.
