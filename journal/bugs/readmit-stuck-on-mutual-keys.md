# A restored old store never took back many rows that refer to each other
Status: fixed. Found by an independent tester (a model), in `commit-readmit-stuck-on-mutual-keys`.

## How it showed
A backup lacked 4,000 pages and their revisions, 24 MB in all. None had landed after 100 s, and the database stayed closed.

## Cause
The old store held back rejected records only up to what one call can store, and tried them all or none. Once that was full of halves, no pass got further.

## Fix
It holds back every rejected record. At the end of a pass, one transaction stores them a parcelful at a time, with the foreign keys checked at its end (`store_all_held_back`).
If a key is not deferrable and refuses that, the transaction makes it deferrable and takes that back before it commits.

| Option, on paper | Against it |
|---|---|
| No bound, and one array | An array ends at 1 GB, and takes several times its size in memory. |
| Store each connected part by itself | It would have to imitate each key's comparison on records that are only text. |
| Store nulls first | The columns are often `NOT NULL`. |

## Test
`MoveRestoreTest.manyRowsThatReferToEachOtherAreTakenBack`, which timed out without the fix.

## Cost
The rejected records take their size on the old disk meanwhile. Altering a key waits for direct readers of its table. Deletes and swapped unique values still go as one array.
