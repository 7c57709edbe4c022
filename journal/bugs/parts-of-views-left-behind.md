# A view's trigger stayed behind, and `DELETE` destroyed rows
Status: fixed.

## Who found it
An independent tester (a model). A migration added a view whose `INSTEAD OF DELETE` trigger only marks a row. `amend` carried the bare view, which is updatable, so after cutover both stores lost the row.

## Cause
A view's only fact was its query. Attachments were read for tables alone.

## Fix
Its triggers, rules, defaults and indexes are facts. An upgrade takes those that it finds as agreed, or every such move would need `amend`. So the cutover gate also compares their names between the stores.

The same tester lost a partition's own default and `NOT NULL`, and an aggregate's functions, which were no facts either. A view's renamed column was one, but the catalog's mark did not watch it.
At first the new facts were read only in a move. The plan is made before that, so each counted as gained at `start`.

## Test
`WholeDatabaseTest.soDoesWhatIsAttachedToAView` and `andAChangeToAColumnOfAViewOrAPartition`.
