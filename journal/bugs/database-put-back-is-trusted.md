# A database that was put back in a later one's place was trusted
Status: fixed, but for the moments before an agent looks. Row: new. Checks: `operator-database-renamed-back`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A dump was restored into another database, which took the first one's name. Later the first got its name back, with no restart. One ETag named two values, a move stayed at 503, and plain SQL was overwritten by the next readmit.

## Cause
The first database's row in `boot` was still at home and admitted. An agent raised an ordinary shard's fences to the epoch that the second database had used, and the controllers
took any admitted run but the known one for a late look.

## Fix
A look ends the run (`EarlierRun`) if it is admitted, its fences are behind the orders, and their last readmit names another run. Orders that are merely late are never past
the fences. The ordinary readmit follows. To the models this is a restart, which may come at any time, so they are unchanged.

In a move the test is made link by link, since a server's other links may still name the run before. The keys in an old store's outbox are noted as it ends (`note_unsent`):
what SQL wrote there before the look is then sent on, or saved and named if the new store has a later version.

## Test
`LiveRestoreTest.aDatabaseThatIsPutBackInALaterOnesPlaceGivesNoVersionAgain`, and the three tests of `MoveRestoreTest` with `PutBack` in their names. All failed without the fix.

## Cost
No query in an ordinary look. After a recovery of the controllers, a shard whose last readmit they have forgotten is readmitted once more. An insert that was in the outbox of a
database that is put back is named as displaced, though it stands.

## What is left
From reading, not run:
- Until the look, such a database takes SQL. If it was set aside before the move began, nothing notes those writes, and one to a record that has changed since gives way unnamed.
- Orders name no run of the old store from `start` to its first readmit, nor of a new store that is suspended and away, and a new store that has contracted is exempt until the move has ended.

## What failed on the way
A rename changes the database's row in `pg_database`, so `is_at_home` could have seen it with no agent. But so does any `GRANT` on the database, which would then
close every dataset in it until the controllers answer. It would also miss a pooler that is pointed back. That was not built.

The test of plain SQL failed once on a busy machine, with the write neither kept nor named. By reading, a courier's late clear of what the second database had sent took the first one's
entry too, as a lower version. `clear_own` now refuses versions past a valid fence's epoch (`aVersionThatALaterDatabaseSentClearsNoEntryOfOneThatWasPutBack`, which failed without it).
