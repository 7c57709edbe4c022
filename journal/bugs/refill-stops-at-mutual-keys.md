# An emptied old store was not filled if two records referred to each other
Status: fixed. Row: new. Checks: `links-refill-stops-at-mutual-keys`

## Who found it
An independent tester (a model) of the fix for emptied stores.

## How it showed
Of 50,000 records, 49,998 were filled in, and the link stayed closed.

## Cause
The fill lands link by link and page by page, and each of the two needs the other.

## Fix
During a readmit the old store already kept the records that clash over a unique value, and tried them as one. It now keeps the other rejected ones too
(move_held_back.sql). Those that clash are tried by themselves first, so that a record which never fits does not hold them up. One that may yet be undone is not kept.

## Test
`RefillTest`, whose link stayed closed without the fix.

## Cost
Each page with a rejected record has all the kept ones tried once more. Not measured.

## What failed on the way
Keeping every rejected record was dropped on paper: where many merely come before their parents, each page would try them all. So it stops keeping at 20,000 records or 16 MB.
From reading, a circle can still stay out if more than that wait for it.
