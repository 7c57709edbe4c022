# Renumbering a record's rows deleted or repointed another table's
Status: partly fixed. Row: L17. Checks: `core-renumbering-repoints-rows` `core-mirror-deletes-updated-row` `move-mapped-transaction-taken-for-renumbering`

## Who found it
The routed case was suspected from reading. An independent tester (a model), of the core, found those of the mirror.

## How it showed
- A PATCH dropped an order's first line and gave the second its number. Another table's key to a unique column of the lines cascaded, and the write was acknowledged.
- After cutover, `SET n = n - 1` in the new layout left the book's refund pointing at the laptop, in a split and in a move.
- `SET n = 7` on a new table with another primary key deleted the line's refund, by a foreign key or by a trigger. Verification passed each time.

## Cause
Storing compares rows by the primary key of the table that it writes. A shift then looks like updates of other columns and a delete of the last row. The guards
looked only for delete actions, and only when the written table's own key had changed.

## Fix
references.sql asks before any storing.
- If a referred value passes from one row of a record to another, and rows outside the dataset refer to it or to the value that it replaces, the write is refused.
- A split's trigger, and a move's step, say whether an `UPDATE` changed a key. A column that has the name of a key in the other layout counts as one. So does
  any `UPDATE` of a list that makes the other layout both lose and gain rows. The mirror then refuses if a row that it would delete or change is referred to, or, in a split, has a delete trigger.
- Old and new rows are paired by their order in the transition tables, so a swap of two keys shows.

## Test
`ChangedKeysTest` and `RoutedEffectsTest.renumberingAListNeitherTakesNorRepointsAnotherTablesRows`. All ten cases failed before.

## Cost
New refusals. One more query for each `UPDATE` of a table that only one layout has. Not measured.

## What failed on the way
Having the other table follow would need the pairs of rows to travel with the record, so these are refusals. Refusing whenever such a key exists was left: it would stop
a root's change of key, which cascades in both layouts by itself.

A tester of the fix showed that a move which maps its tables refused an ordinary save: one row deleted, one inserted, and a third, which is referred to, updated. A changed row now counts
there only if a row that comes has its earlier content. A shift that changes other columns too is missed by that. `aMappedMoveTellsARenumbering...` failed before this.

Still missed: a renumbering that neither changes the written table's key nor a namesake of the other's, and that only swaps numbers or comes in one step with a delete. In a move
whose plan maps the tables, a whole transaction is one step, and namesakes do not count.
