# A deploy's replay could leave the old store with other rows
Status: fixed. Row: none. Checks: none

## Who found it
The tester of deploys, at 324e60f52. A review then found the other ways.

## How it showed
A deploy was acknowledged, and a table of the old store was empty. Its `DO` block went by the clock or a custom setting, or its `TRUNCATE` meant a temporary table.
The review found that these were acknowledged too, and left the stores different:

- A block that drops and adds a column, or trades two names, in one store alone.
- An added column whose default is null only in the old store.
- A function's `TRUNCATE` of a table that the deploy made. The server empties that in place, which changes no catalog.
- A view or a policy with `'now'`.

## Cause
Each statement was checked for the ways in which it was thought to go wrong. One check let an empty table pass, and nothing looked at what was left in the end.

## Fix
Both stores work out the deploy's outcome, and the old one compares them before it commits. The outcome has a digest of each table that a statement wrote or remade in either store, the earlier name
of each column, and the stored queries. A default is now filled in where the old store computed null.

A digest of every table was rejected: it would scan the whole database during the pause. As it is, a table that a statement has rewritten or written is scanned once more in each store.
Materialized views are left out, since a move has each store compute its own. Sequences are too: with the old store's set to 1 or to its limit by a replay, ids still went on rightly after a detach.

## Test
`DeployIT.aStatementThatWouldLeaveTheOldStoreDifferentIsRefused` and `aDefaultThatIsNullOnlyInTheOldStoreIsFilledIn`.
