# An emptied old store is not filled if two records refer to each other
Status: open. Row: new. Checks: `links-refill-stops-at-mutual-keys`

## Who found it
An independent tester (a model) of the fix for emptied stores.

## How it showed
Of 50,000 records, 49,998 were filled in, and the link stayed closed.

## Cause
The fill lands page by page, and each of the two needs the other.

## Fix
None yet.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
