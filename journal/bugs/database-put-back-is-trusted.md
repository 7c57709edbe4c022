# A database that is put back in a later one's place is trusted
Status: open. Row: new. Checks: `operator-database-renamed-back`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A dump was restored into another database, which took the first one's name. Later the first got its name back, with no restart. One ETag named two values, a move stayed at 503, and plain SQL was overwritten by the next readmit.

## Cause
By reading: the first database's row in `boot` is still at home and admitted, and `Looks.isLate` takes any admitted run but the known one for a late look.

## Fix
None yet. A look could delete that row if the orders' latest readmit names another run for that side, and the store's highest epoch is below the orders'. The ordinary readmit would follow. Until then, restart the server after such a rename.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
