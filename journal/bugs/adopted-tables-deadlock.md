# Two plain transactions deadlocked once their tables were adopted
Status: partly fixed. Row: H8. Checks: `write-adopted-deadlock`

## Who found it
An independent tester (a model) of writes in one database.

## How it showed
One transaction inserts a line and then updates its order. Another updates that order in between. Both commit without Switchback, and after `adopt` one failed with `40P01`.

## Cause
A writer of the root holds that row before its trigger takes the record's version row. A writer of a further table took the version row alone, and the root later.

## Fix
A further table's trigger locks the root row first, as routed writes and writers of new tables do. That holds with one layout, in a split and in a move.

Still open: the version row makes a record one lock. Two transactions that each write one line, and then want the other's, deadlock where one would have waited.
And the fix adds a rarer case: one locks the order without writing it, and then wants a line that another has written meanwhile. So `adopt` now says so of a dataset
with further tables. No data is at risk, since the victim is rolled back and told.

## Test
`RacesTest.aWriterOfALineMayGoOnToItsOrderWhileAnotherWaitsForThat`, which deadlocked in all three states before the fix. The check would pass on `adopt`'s note alone; this test would not.

## Cost
Each statement on a further table locks its roots, and so waits for whoever has locked them. Not measured.

## What failed on the way
Considered, and not built: raising versions only at commit would end all of these deadlocks while there is one layout. But a routed write takes the version row before the
record's further rows, so it would then deadlock with any open transaction that has written one of them. And a mirror needs the row at once.

The first form always locked the root `FOR NO KEY UPDATE`. An independent tester (a model) showed that two transactions which each hold it `FOR SHARE` and insert a line then
deadlock (`write-shared-root-lock-deadlocks`). A root that is only shared is now shared once more, with no wait. `RacesTest.aWriterOfALineDoesNotWaitForThoseWhoShareItsOrder` failed before that.
