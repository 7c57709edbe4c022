# A held cursor's times moved at a handoff
Status: fixed. Check: `app-held-cursor-shifts-times`

## Who found it
An independent tester (a model).

## How it showed
With `DateStyle = SQL`, a `timestamptz` in a cursor `WITH HOLD` moved by 3.5 hours in Kolkata, and by 14 in Shanghai.

## Cause
It came with [the carrying of cursors](held-cursor-ended-its-session.md). The rows travel as text, written and read under the session's settings. That is no round trip: `IST` reads back as Israel's time.
Nor is it for `SQL, YMD`, a low `extra_float_digits`, or `array_nulls = off`.

## Fix
Both servers pin the settings that shape a value's text, for the port's own transaction.

## Test
`HeldCursorsTest.alsoWhereTheSessionWouldNotReadItsOwnTextBack`.

## Cost
None known.
