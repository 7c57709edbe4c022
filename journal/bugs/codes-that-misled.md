# Two codes told a client the wrong thing to do
Status: fixed

## How it showed
Testers, which are models, showed both.

- The port gave `08006` for a lost server, meaning "no effect". pgjdbc makes the same code up when it loses the router in a commit. A client that repeated on it paid twice.
- While a shard's address led to a standby, every routed request got 422, which says to change it.

## Cause
The second came of taking every `0A000` for a record's odd value, unless its English words were known. A standby refuses our unlogged table with that code.

## Fix
A lost server gives `57P01`, which no driver makes up.

Errors that are the server's go by the routine that raised them, which no language changes: recovery, a changed plan, and a stop for wraparound. A connection that has met a standby is dropped,
since the address may have moved on. Asking `pg_is_in_recovery()` at login was not chosen, because a pooler can lead to a standby at any time.

## Tests
`HandoffTest.aDetachCutsABlockThatHasSeenSomething` and `ErrorsTest.noRecordIsBlamedForTheStateOfItsServer`.
