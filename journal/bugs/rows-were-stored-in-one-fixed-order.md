# Rows were stored in one fixed order, which valid records could break

Status: fixed. Row: H8. Checks: `user-record-rows-in-wrong-order` `user-move-pointers-refused`

## Who found it

It comes from real work and public bug reports.

## How it showed

A PUT of a person whose portrait is one of her own photos got 409, and so did her DELETE, and a PATCH that gave the "main" flag to another email. After a move's cutover, a transaction that hired a
manager and gave her a report was undone.

## Cause

Storing deleted from the leaves up, and then updated and inserted from the root down, a statement for each. A foreign key is checked after each statement, and a unique rule after each row.

## Fix

In write_order.sql. Where a foreign key among the dataset's tables does more than tie a row to its record, the tables at its ends and their parents are written in one `WITH` statement. If a trigger or a unique rule
objects to that, the separate statements run instead. An update of several rows that breaks a unique rule is tried row by row, up and down by turns, until no row succeeds.

## Test

`WriteOrderTest`. Six of its first seven cases failed before the fix. The seventh has a BEFORE trigger that writes the root, which the one statement alone would break.

## Cost

Not measured. Each storing runs one more small query. An update of several rows of a table with a second unique rule takes a savepoint and is planned each time.

## What failed on the way

Nothing. A true swap under a rule that is not deferrable is still refused, as in SQL. So is a record that needs both the one statement and the order of its rows found.
