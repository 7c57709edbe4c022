# A dump that was restored while its server ran was trusted
Status: fixed. Row: L11. Checks: `move-restored-dump` `operator-live-restore-reuses-versions`

## Who found it
Two independent testers (models), of moves and of the operator's tools.

## How it showed
After cutover, the new store was put back with `pg_restore`. An acknowledged balance of 100 read 0, though the old store had it.
With no migration, `pg_restore --clean` had the same ETag name two values, and a stale `If-Match` won.

## Cause
A shard is admitted while its row in `boot` has the postmaster's start time. The table is unlogged, which catches a crash, but a dump
carries the row, and the postmaster had not restarted.

## Fix
The row also has to be where it was made. `is_at_home`, a function in our schema, has the table's OID and the database's folder as constants.
A restore gives the table another OID, and `CREATE DATABASE ... TEMPLATE` another folder. Every fence check asks it, so no write gets in ahead of a look.
A look that finds it false deletes the row and makes the function anew, and the ordinary readmit follows, for splits and indexes too.

## Test
`VersionsTest.aDumpThatIsRestoredInPlaceServesNothingUntilItIsReadmitted`, the live case of `plainSqlOnARestoredDiskTakesNoLostWritesVersion`, and
`MoveRestoreTest.aStoreThatIsRestoredWhileItsServerRunsIsReadmitted`.

## Cost
One inlined call of `pg_relation_filepath` in each fence check. Not measured. Moving `boot` to another tablespace costs a readmit.

## What failed on the way
These were weighed and not built. A column in `boot` needs an exclusive lock on a table that every writer reads, in the middle of the
upgrade's swap. A table of its own is invisible to an older snapshot, and empty for a part of a restore. The file's whole path changes with `VACUUM FULL`.

The first version was never at home: in `format`, a plain `%L` after `%1$L` takes the second argument, and not the next unused one. The second
named two runs where a restore came with a restart, which the simulator's twin stores caught.

A restore of only the data keeps the tables, and was at first not seen. It has to empty them, which nothing of ours does to `fences`. So a trigger there now makes `is_at_home`
false, in the transaction that empties it. `LiveRestoreTest.aRestoreOfTheDataAloneServesNothingUntilItIsReadmitted` failed without it, for `TRUNCATE` and for `DELETE`.
On a fleet, a move's old store that was given a `pg_dump --data-only` got the later write back.
It is still missed if that trigger is disabled first, and so is a dump from before this release. The manual says to restart after those.

Both stores of a move that go back at once are readmitted, and no version is used twice, but nothing says that writes were lost. No fix was built. The writes are in neither store,
and the two disks agree as they would after a power cut. Only a third durable record of each write could tell them apart, and that would put the controllers on the data path.
