# A readmit asked about a whole database key by key
Status: fixed.

An old store was restored from a backup that was taken during the preload. With 406,000 rows the link stayed closed for 113 s, and once for 174 s, on a very busy machine.

## Cause
Such a disk has no mark in common with the new store, so `recall_deletes` asks whether each of its records has been deleted since. `is_spent` took several queries for each.

## Fix
It first leaves out, for a whole page, the records that are past the horizon or that have a row. `is_spent` still decides on the rest, so the result is the same. `versions_of` had the same loop.

Both functions ran in turn over one table of 400,000 rows, of which 1,000 were deleted, and wrote the same versions. The machine was busy, with a load of 45 to 85 on 32 cores. The readmit as a whole was not timed again.

| | First run | Second run |
|---|---|---|
| Before | 36.8 s | 32.4 s |
| After | 5.0 s | 3.9 s |

## What is left
A record that really has been deleted still costs its calls.

## Test
`RecalledDeletesTest` counts the calls.
