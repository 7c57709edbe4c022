# A handoff ended a session that had a cursor `WITH HOLD`
Status: fixed up to 8 MB

## Who found it
An independent tester (a model). Django's admin, which fills each list of choices through one, got 500 at a handoff in two runs of three.

## Cause
The cursor's rows are in its server's session.

## Fix
Once the next store is found, the port reads the rows as text, and declares a cursor over them there, with the same columns and place.

The other design kept the old connection for `FETCH` and `CLOSE`. It has no limit on size, but the port would have to route by reading SQL, and a `FETCH` inside a string, a pipeline or a function could not be sent apart.

The session still ends with `57P01` if over 8 MB are left, a column is an anonymous record, or the last server is gone. A cursor that cannot scroll does not tell its place, so `FETCH ABSOLUTE` after its handoff does the same.

## Test
`HeldCursorsTest`, which replaces the case in `HandoffTest` that demanded the end.
