# A readmit held every writer while it restamped
Status: fixed. Checks: `operator-readmit-restamps-under-lock`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
Plain SQL wrote 300,000 records between a restart and the readmit, which then held all writers for 5 to 15 s.

## Cause
[An earlier fix](version-used-twice.md) had `raise_fences` call `restamp` for each note, under the exclusive fence lock.

## Fix
The agent first goes through the notes in transactions of 2,000, which take no fence lock and skip locked rows (`restamp_ahead`). What is written meanwhile is left
to the admission, which now restamps 2,000 at a call.

## Test
`VersionsTest.aReadmitDealsWithTheNotesBeforeItHoldsAnyWriter`, which failed without the fix.

## Cost
Routed traffic still waits for the whole pass. A large transaction that commits while the admission waits for its lock is restamped under that lock, as are the notes at a move's detach.

## What failed on the way
Nothing.
