# A root row that gives no record was reset by a PATCH, and ended a listing

Status: fixed. Checks: `core-patch-wipes-hidden-root` `core-list-ends-early` `client-list-ends-early`

## Who found it

An independent tester (a model) of the core.

## How it showed

After a contract whose `record` has an inner join, SQL inserted a person with no address. A GET gave 404, but a PATCH of the name gave 200 and set the salary to NULL. With two such rows among 300, a listing
said `next: null` after 100 records.

## Cause

A write took the root row for the record, and then took the null that it loaded for a PUT. `list` fetched a page of root keys and skipped those with no record, and an empty page means the shard's end.

## Fix

In a mapped layout a write also asks whether the record's query gives a row. If not, PATCH and DELETE get 404, and a conditional PUT gets 412. An unconditional PUT creates the record over the rows that are there,
and deletes only those that the record would then show. `list` goes on until it has a record or no keys are left.

## Test

`UnshownRowsTest.aRootRowThatGivesNoRecordIsNotPatchedOrDeleted` and `aListGoesOnPastSuchRows`. Both failed before the fix.

## Cost

Not measured: one more lookup for each write to a mapped layout.

## What failed on the way

The first form of that PUT fell back on writing all tables anew when a list had to be emptied, which deleted an unshown row of another table. The test caught it.
