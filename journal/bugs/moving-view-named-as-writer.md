# `start` of a whole database named its own view as a writer that stays

**Found by** `TwinIT`, on seeds 3, 9 and 12.

**How it showed.** `unwrapped_writers` named a view with an `INSTEAD OF` trigger.

**Cause.** Only tables were taken for moving.

**Fix.** `DirectWriters` leaves out the views that the design moves.

**Test.** `WholeDatabaseTest.aViewWhoseTriggerWritesIsNoWriterThatStays`.
