# A publication's row filter on a layout's table failed every update
Status: partly fixed. Row: admitted entry 40. Checks: none

## Who found it
The project's own documents admitted it, as not run. It was reproduced on PostgreSQL by the test below.

## How it showed
A split's new table was published `WHERE (code <> '')`. From then on each `UPDATE` of the old table failed with "cannot update table", from the mirror.

## Cause
PostgreSQL refuses updates under a row filter on a column outside the replica identity. An application that only inserts never meets that, but the mirror updates. We gave an identity only to tables that had none.

## Fix
While there are two layouts, such a table gets `REPLICA IDENTITY FULL` too, which fits every filter.

## Test
`PublicationTest.soDoesOneThatIsPublishedWithARowFilterOutsideItsKey`, which fails without the fix.

## Cost
That table logs whole old rows from then on.

## What is left
A column list that leaves out part of the identity fails updates too, and no identity that we could choose mends it. The server's error says so. Updates still fail between
`CREATE PUBLICATION` and the next look, a fifth of a second. Closing that would mean changing the identity of tables that nobody publishes. Neither was run.

## What failed on the way
Nothing.
