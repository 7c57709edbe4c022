# Wide prepared statements filled the router
Status: fixed

## Who found it
An independent tester (a model). With no move, 51 sessions that each kept 256 reads of 50 columns filled a router of 128 MB.

## Cause
Since [an earlier fix](prepared-statement-changed-at-a-handoff.md), each statement kept its description, at 80 bytes a column.

## Fix
It keeps a SHA-256 of the columns' names, types and modifiers. Only the numbers of users' types are kept beside it, since they differ between stores.

## Test
`ShapeTest`. `PreparedAgainTest` shows that a changed result is still noticed.
