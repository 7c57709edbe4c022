# The port repeated statements whose effects outlast a rollback
Status: fixed

## How it showed
A tester, which is a model, restarted the old store after a cutover. Django's `iterator()` gave 190 of 220 objects, with no error. One `pg_advisory_lock` was taken several times,
and one unlock gave up a lock that had been taken twice. Before cutover a `FETCH` got `40001`, which says "no effect", and its repetition skipped rows too.

## Cause
A request that the old store did not vouch for was rolled back and run again, for up to 15 s. So was one whose server was lost, once. Nothing asked whether a rollback undoes it.
The question that is asked before cutover took a `STABLE` function in C at its word.

## Fix
Before any repetition `outlasts_rollback.sql` asks the catalogs whether the request can reach a session's advisory lock, a held cursor, a foreign table, or code in C or another untrusted language.
It follows functions, views, policies, triggers, defaults, checks and cascades. Code that is `IMMUTABLE`, or of a listed extension that only computes, does not count.

- With such an effect the replies are kept, and the old store is asked again for 5 s. It is no longer, since the transaction holds the gate and a readmit waits for that.
- If results must then be withheld, for this or any other cause, the session ends with `57P01`.
- Outside a block, `FETCH`, `MOVE` and `CLOSE` wait for no other store. A held cursor's rows were cleared when it was declared, unless that commit's outcome was unknown.

| Not chosen | Why |
|---|---|
| The shard's `may_have_effect` | It counts every volatile function, so `nextval` and `random` would fail in a passing outage. It follows no trigger, and exists only in a move. |
| One flag for the database, given at `enter` | It would read every function at each login, and miss one that is made later. |

The first version made any trigger with such code count for every write, and did not flush an error that it raised in a pipeline.
SQL that a function puts together from a table's rows is not seen.

## Cost
One query of the catalogs for each repetition, and none otherwise. Some sessions end where they got `40001`, as after a refused `FETCH` in a block.

## Tests
`LastingEffectsTest`, and `SameSessionIT.inTheOldStoresSilenceAHeldCursorGoesOnAndNoLockIsLeftBehind`.
