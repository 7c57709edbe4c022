# Plain SQL on a restored shard took a lost write's version
Status: fixed. Row: L11. Checks: `core-version-used-twice`

## Who found it
An independent tester (a model), of the core.

## How it showed
A shard went back by one write, and an application wrote the same record before the readmit. The lost write's ETag then named the
new value: `If-None-Match` got 304, and a stale `If-Match` won.

## Cause
Plain SQL goes on through a restart, and takes the next counter under the disk's own epoch. The readmit's epoch applied only to later
writes. The keys were noted in `unfenced`, for a move's sake, and admission deleted the notes unread.

## Fix
Wherever the notes go without a comparison with another store, each record first gets the admitting epoch (`restamp`): at an ordinary admission, at a
detach, and as a move ends. Nothing routed is served before that, so no client has seen the version in between. The counter moves too, so an index is sent the record.

## Test
`VersionsTest.plainSqlOnARestoredDiskTakesNoLostWritesVersion`. It covers the ordinary admission. `norDoesItWhereAMoveIsDetachedInPlaceOfTheReadmit` covers a detach, and fails without the restamp there. A move's end calls the same function, and has no test of its own.

## Cost
Admission updates one row for each record that plain SQL wrote since the restart, most of them [before it holds writers up](readmit-restamps-under-lock.md).

## What failed on the way
At first an ordinary admission restamped every note. An upgrade from format 2 that comes before the readmit notes each record of the latest epoch, since
those triggers noted nothing. So records that nobody had written got new versions, and `ReleasedFleetIT` failed: 8.1 was listed as 10.2. Now only a note
that a trigger has made or renewed counts there (`VersionsTest.aRecordThatAnUpgradeOnlySuspectsKeepsItsVersion`, which failed before).

## On a disk with an earlier release's functions
The bug then remained with format 2's triggers, which note nothing. Reading the releases showed it for format 3 too, whose admission deletes its notes unread: a shard is admitted before it is upgraded.
So the agent now restamps before such functions admit, and an upgrade that comes first marks the same records. Format 3's notes name them. For format 2 a suspect keeps its version only if its `xmin` proves it older than this run:

| Proof | Covers |
|---|---|
| It is no younger than the primary key of `versions` | A dump, which makes that key after the rows and before any trigger |
| It is older than the last checkpoint, and that was a shutdown's or a recovery's | A stopped fleet, or a restored disk, until its first timed checkpoint |

The earlier attempt gave `xmin` up because a run's start is soon forgotten. But a doubt needs no answer: it costs a client one 412, where the other way costs a lost update. That update holds writers up, once; it was not timed.
`VersionsTest.norOnADiskWithAnEarlierReleasesFunctions` imitates both formats, and `ReleasedFleetIT` shows that real dumps keep their versions. The checkpoint's proof has no test of its own.
