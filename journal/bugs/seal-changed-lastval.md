# After cutover, lastval() gave our counter
Status: fixed for moves

## Who found it
An independent tester (a model). An update by that id overwrote another row.

## Cause
The seal runs in the application's session, and called `nextval` for the journal's place and for the count of slots.

## Fix
`count_up` raises both by `setval`, which `lastval()` ignores, under a lock that is held only for that call. Its cost was not measured.

The other option was to put the value back by way of a scratch sequence. That cannot make `lastval()` undefined again, and every role would need a right on that sequence.

Not covered: a mirror within one database whose new table fills a column from a sequence of its own. By reading, that changes `lastval()` too.

## Test
`SealTest.aSealLeavesTheSessionsLastvalAlone`.
