# Suspected: an ETag used twice after a crash with `synchronous_commit = off`
Status: does not happen. Row: L17.

## Who found it
An independent tester (a model) suspected it from reading, before [the fix for restored disks](version-used-twice.md).

## How it showed
It did not. On a fleet, the WAL writer was stopped, plain SQL committed asynchronously, a routed read took the ETag, and the server was crashed. Plain SQL then wrote the
record again as soon as it could connect. The first write was lost in all five rounds. Its ETag never came again, and `If-Match` with it got 412.

## Cause
None now. Crash recovery empties `boot`, so nothing routed is served until the readmit, which gives whatever was written meanwhile a fresh epoch.

## Fix
None was needed. A routed read can still show a commit that such an application then loses, as its own reads can. `doctor` warns of the setting.

## Test
`VersionsTest.plainSqlOnARestoredDiskTakesNoLostWritesVersion` holds the same path.

## Cost
None.

## What failed on the way
Nothing.
