# A routed write stored a whole state, and not its change

Status: fixed. Row: L6. Checks: `write-trigger-overwritten` `write-column-triggers` `write-patch-rebuilds-rows`
`dba-patch-deletes-unshown-rows` `write-batch-order` `write-vetoed-update` `write-history-trigger`

## Who found it

Two independent testers (models): one of the write path, and one who worked as a DBA would.

## How it showed

- A PATCH that removed an order's line and set its note put the old total back, over the one that the line's trigger had just written.
  The same happened between two clients whose requests the agent sent as one group.
- A PATCH of a name fired `BEFORE UPDATE OF secret`, which hashed the stored hash again. So did the mirror of a write to a new table.
- After a split's contract, a PATCH of a name deleted a phone number that SQL had added, and renumbered a list that had a gap.
- A batch that replaced a record and then gave it a subordinate was answered 200, and the subordinate was gone.
- An UPDATE that a trigger cancelled was answered 200. A trigger that added a history row made every write fail with "two elements have the same key".

## Cause

`store_old` made every column of every row equal to a record that had been computed before anything was written. It took many records at once,
table by table, with all deletes first. A batch kept only the order of operations on one key. Success was guessed from the number of elements read back.

## Fix

- `is_plain()` (effects.sql) says, once for each plan, whether a write can set off anything: a trigger, a rule, row security, a partition, or a
  foreign key that does more than tie a row to its record. Plain tables are written as before.
- On other tables the comparison gives each changed row a bit string of the columns that differ, and only those are set. That holds for mirrors
  and a move's landing too. Rows with different columns share one `WITH` statement, so a swap under a `DEFERRABLE` unique rule still passes.
- A batch takes one operation a round. So does a group, unless the tables are plain.
- A statement that reaches fewer rows than it was given is a veto, and gets 422, unless the rows already are as asked. Elements with one key are
  found in the request, so nothing counts rows afterwards.
- In a mapped layout a write first asks whether the tables hold just the rows that the record gives. If not, it writes only the difference between
  the rows of the record before and after (store_change.sql). If that does not read back, as with a list that has gaps, the changed tables are
  written anew, but never one that has more rows than the record gives. Such a write is refused.

## Test

`RoutedEffectsTest` and `UnshownRowsTest`, most cases in both the lone form and that for a set. Before the fix 20 of their 25 cases failed. The other
five guard what a naive fix would break. `OneRecordTest.aSessionThatHasItsPlansNoticesANewTriggerOrRule` expected 200 for an update that a rule
drops, which is this bug. It now expects the refusal, and still that the row is unchanged. `LadderTest` sent a batch in which one record took a row
before another gave it up. It sends the same operations, with the shrinking records first.

## Cost

Not measured. A batch runs its statements once for each operation, and so does a group on tables that are not plain, where an UPDATE is also planned each
time. A write to a mapped layout loads and compares its record once more. A batch that refers to a record which it only creates later is now refused, as
the same statements are.

## What failed on the way

The fix brought [four bugs of its own](storing-only-the-change-broke-four-things.md). Three designs were dropped on paper. One `UPDATE` for each set of columns breaks deferrable swaps. Finding out which rows
a record shows by deleting them in a savepoint fires the user's triggers, which change the record. Counting rows to find hidden ones is fooled by a
mapping that gives a row for a null.

Left as it was: in a mapped layout, a trigger that changes a mapped field, and not a plain column of the root, still has the write refused as a misfit. Nothing
tells that from a mapping that loses the value. Past 200 different sets of columns in one table, the update takes several statements.
