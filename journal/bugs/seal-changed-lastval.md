# After cutover, lastval() gave our counter
Status: fixed for moves

## Who found it
An independent tester (a model). An update by that id overwrote another row.

## Cause
The seal runs in the application's session, and called `nextval` for the journal's place and for the count of slots.

## Fix
`count_up` raises both by `setval`, which `lastval()` ignores, under a lock that is held only for that call. Its cost was not measured.

The other option was to put the value back by way of a scratch sequence. That cannot make `lastval()` undefined again, and every role would need a right on that sequence.

Not covered: a mirror within one database whose new table fills a column from a sequence of its own. `plan` refuses such a column, and `TwoLayoutsWritersTest.lastvalIsTheOldTablesId` shows that a split leaves `lastval()` alone.
It does change once such a column is added by hand, which a test that is expected to fail shows. Putting the value back would cost every mirrored write a subtransaction, since `lastval()` fails while it is undefined.

## Test
`SealTest.aSealLeavesTheSessionsLastvalAlone`.
