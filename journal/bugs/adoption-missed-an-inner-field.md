# Adopting an index could erase an inner field
Status: fixed. Row: none. Checks: none

## Who found it
The developer (a model) of the refusal `fields_not_kept`, who left it as a known issue.

## How it showed
A document outside the sample stored `maker.rating`, which its record lacked. The plan was accepted, and the copy would have overwritten that document.

## Cause
Inner fields differ from record to record, so they were compared only for the sampled records.

## Fix
The scan notes up to three documents for each inner field that no sampled record gives. The agent then makes the documents of just those records. A field that none of them gives is refused.

Left: the inner fields after the first 1,000 such names, a field whose three documents have no record, and an inner one that is first written after the scan.

## Test
`ScratchIndexTrialTest.andTheInnerFieldsOfDocumentsOutsideItsSample` and `FeedTest.aPlansDocumentsAreMadeForThoseKeysThatHaveRecords`. The older test beside the first shows the miss: with no records to ask, `maker.town` goes unnamed.
On a fleet with 6,000 records, `plan` refused for one document's field, and accepted once the record had it.

## Cost
Up to 3,000 single reads at `plan` and `start`, not measured.

## What failed on the way
Refusing every inner field that the sample lacks was rejected on paper: an optional one would bar a sound adoption.
