# A move's removal dropped a function that another dataset used, or stuck on its type
Status: fixed. Row: L8. Checks: `core-rollback-drops-shared-function` `core-two-moves-share-a-type`

## Who found it
An independent tester (a model) of the core.

## How it showed
Two datasets moved to one database. The first move made a helper function and an enum there, and the second found them and was contracted. `rollback --all` of the
first dropped the function, and every write of the second dataset failed with 422. With the enum it never ended.

## Cause
A move dropped all that it had made. PostgreSQL records that a column uses a type, which stopped the drop, but not that one function's body calls another.

## Fix
in_use.sql finds the objects that something outside the migration uses, in the catalog or by name in a function's body, and what those use in turn. They stay.
The same goes for a split's objects, and for the rehearsal that clears an abandoned move. Tables still never stay, and nothing cascades.

What stays is noted in each other move into that database, whose own removal drops it if it is unused by then.

## Test
`OnlyCopyTest.removingAMoveLeavesWhatOthersInItsNewStoreUse` and `removingASplitLeavesAFunctionThatOthersHaveComeToCall`.

## Cost
A body that only happens to hold the name keeps an object too. A move that is started again after a detach still fails if another dataset uses a type that it made,
since its design creates that type. `rollback --all` and `start` now lead on from there.

## What failed on the way
The existing `reach()` looked fit for this, but it starts from the dataset's own mapping too, and the second release's functions lack it. Adding the objects to the other
move's own list was rejected: that move would drop them when it starts again after a detach, and its design does not make them.
