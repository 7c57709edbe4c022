# A new store that had every write was taken for empty
Status: fixed. Checks: none

## Who found it
The simulator's quick set, on two seeds, after a change to when links poll had given every seed a new schedule.

## How it showed
The new server crashed 30 ms after the mirror was attached, and was suspended. As its catch-up ended, the old server was restored. The link then stayed closed for good, and `status`
said that the new store was empty. The only way on was to vouch for a disk that lacked writes.

## Cause
The controllers count a new store as blank until its first readmit has ended, and an old server is not readmitted against a blank one. They took that end only from a report of an open
link, or of a finished copy. Here no look had come in between.

## Fix
The agent reports that the new store has ended a readmit, which that store records itself.

## Test
`FoundSchedulesTest.aNewStoreThatWasNeverReportedOpenStillReadmitsTheOldOne`, which failed before.

## Cost
One more field in a link's facts. An earlier agent leaves it out, and is judged as before.
