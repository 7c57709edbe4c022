# A view's trigger stayed behind, and `DELETE` destroyed rows
Status: fixed.

## Who found it
An independent tester (a model). A migration added a view whose `INSTEAD OF DELETE` trigger only marks a row. `amend` carried the bare view, which is updatable, so after cutover both stores lost the row.

## Cause
A view's only fact was its query. Attachments were read for tables alone.

## Fix
Its triggers, rules, defaults and indexes are facts. An upgrade takes those that it finds as agreed, or every such move would need `amend`. So the cutover gate also compares their names between the stores.

## Test
`WholeDatabaseTest.soDoesWhatIsAttachedToAView`.
