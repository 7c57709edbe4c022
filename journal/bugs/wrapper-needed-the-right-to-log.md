# Every wrapped commit needed the right to log a message
Status: fixed. Row: none. Checks: `wrapper-commit-needs-emit-message`

## Who found it
An independent tester (a model).

## How it showed
On a server where `pg_logical_emit_message` was revoked from `PUBLIC`, every wrapped statement failed with 42501, with no standby too. No release has it.

## Cause
The fix of [unconfirmed-commit-shown](unconfirmed-commit-shown.md) named that function in a `CASE` of the commit statement. PostgreSQL checks the right when it sets the expression up, whichever branch runs.

## Fix
The commit statement only tells whether a wait is due. If so, a second transaction calls `await_standbys()`, which runs as its owner, under the reader's `synchronous_commit`.
It checks that the server's run is the same, since a pooler lies between the two. Functions of an earlier release lack it, and a read then waits only as it did in that release.

## Test
`CancelledCommitTest.anApplicationNeedsNoRightToLogMessages` in client, which failed without the fix, and `aReadGoesOnWithTheFunctionsOfAnEarlierRelease`.

## Cost
With a synchronous standby, one more round trip for each wrapped read. Not measured.

## What failed on the way
Rejected on paper: a `DO` block, which needs another right that can be revoked, and a transaction id alone, whose commit does not wait.

Left: with a synchronous standby the agents' role still needs the right.
