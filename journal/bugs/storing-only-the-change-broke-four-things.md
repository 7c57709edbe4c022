# Storing only a write's change broke four things

Status: fixed. Checks: `write-put-loses-named-rows` `write-statement-trigger-skipped` `write-renumbering-refused` `write-redundant-update-refused`

## Who found it

An independent tester (a model) who was given [that fix](routed-write-stored-a-whole-state.md) to break. No release had these bugs.

## How it showed

1. Lines were keyed by position, and discounts referred to their SKU with `ON DELETE CASCADE`. A PUT that removed the first line was answered 200, and the second line's discount was gone.
2. A write that changed different columns in two rows did not fire a statement trigger `UPDATE OF` one of them.
3. Renumbering lines under a unique rule got 409 if one of them also changed in another column.
4. With a trigger that lowers an email, and `suppress_redundant_updates_trigger`, the same PUT got 422 the second time.

## Cause

1. We deleted position 2 and moved its SKU to position 1. The count of elements, which the fix had removed, used to turn that cascade into a 409.
2. Of several UPDATEs of one table in one `WITH`, PostgreSQL fires such triggers for only one.
3. The rows were written in the order of their sets of columns.
4. A skipped row that still differed from the request was taken for a veto.

## Fix

1. `require_ties_kept` refuses a write after which a row of the record is gone or changed though its parent is there. A cascade from a parent that really went stands.
2. A table with such triggers gets a statement for each set of columns.
3. [An order is searched for](rows-were-stored-in-one-fixed-order.md).
4. A skipped row is no veto if the table has that trigger, and no other BEFORE UPDATE trigger whose source returns NULL or OLD.

## Test

`WriteOrderTest.aCascadeTakesNoRowWhoseParentStays` and `aUniqueValueMayPassFromRowToRow`, and `RoutedEffectsTest.aStatementTriggerOnAColumnFiresWhateverElseChanges` and
`anUpdateThatATriggerMakesRedundantIsNotTakenForACancelledOne`. Each failed before its fix.

## Cost

On a table with statement triggers on columns, a swap under a deferrable rule is refused if its rows differ in different columns.

## What failed on the way

Two things are left. A table outside the dataset that refers to such a SKU still gets the cascade, as it did in earlier releases. A handwritten trigger that skips redundant updates after
another has changed the value cannot be told from a veto, and gets 422.
