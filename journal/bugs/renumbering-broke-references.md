# Renumbering a record's rows deleted or repointed another table's
Status: fixed. Row: L17. Checks: `core-renumbering-repoints-rows` `core-mirror-deletes-updated-row` `move-mapped-transaction-taken-for-renumbering`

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
- A split's trigger, and a move's step, say whether an `UPDATE` changed a key. A column that a key of the other layout is computed from counts as one: `Lineage` reads that from
  the mapping's select lists and `jsonb_build_object` calls, and a move's new store has the old keys from its design. So does
  any `UPDATE` of a list that makes the other layout both lose and gain rows. The mirror then refuses if a row that it would delete or change is referred to, or, in a split, has a delete trigger.
- Old and new rows are paired by their order in the transition tables, so a swap of two keys shows.

## Test
`ChangedKeysTest` and `RoutedEffectsTest.renumberingAListNeitherTakesNorRepointsAnotherTablesRows`. All ten cases failed before. So did the three that came with `Lineage`: a swap under another
name in a split, and in a move a swap, a renumbering after a delete, and one that changes a price too.

## Cost
New refusals. One more query for each `UPDATE` of a table that only one layout has. Not measured.

## What failed on the way
Having the other table follow would need the pairs of rows to travel with the record, so these are refusals. Refusing whenever such a key exists was left: it would stop
a root's change of key, which cascades in both layouts by itself.

A tester of the fix showed that a move which maps its tables refused an ordinary save: one row deleted, one inserted, and a third, which is referred to, updated. A changed row now counts
there only if a row that comes has its earlier content. A shift that changes other columns too is missed by that. `aMappedMoveTellsARenumbering...` failed before this.

At first only a namesake of the other layout's key counted, and not in a move. That missed a swap, which loses and gains no row, and a renumbering that came with a delete.
Telling those by their values was dropped on paper: `SET qty = qty + 1` also passes values from row to row, and must not be refused.

From reading, the text tells nothing where a key passes through an array or a list of column aliases, or in a move of the second release, whose design has no keys. There only a shift
is seen. The old store sends no steps, so a swap there is not refused for a table of the new store's own.

A tester of `Lineage` had an ordinary update refused, since another list had a key of that column's name (`links-mapped-update-taken-for-renumbering`). Only the keys of the lists
that a table's rows are made from count now (`aKeyOfAnotherListMakesNoColumnAKey`).
