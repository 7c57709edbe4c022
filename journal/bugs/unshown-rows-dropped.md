# A second migration dropped rows that the first one's mapping did not show
Status: fixed. Row: L7. Checks: `write-second-migration-renumbers` `dba-retype-drops-unshown-rows`

## Who found it
Independent testers (models) of writes and of a DBA's work.

## How it showed
A split had moved phone numbers from an array into a table, and was contracted. Plain SQL then deleted one row and added another. A drafted retype of that table was
verified and contracted, and numbered the rows anew, so a call pointed at another phone. Where the mapping showed only some rows, 20 of 40 were gone.

## Cause
Between migrations nothing holds SQL to the mapping, so a table can hold more than its record shows. The next layout is filled from the records, and the mirror and
verification compared only the new tables with them. A move already compared the old ones too.

## Fix
Where the old layout has a plan's `record`, each table from which contract drops something is compared with the rows that its record gives. That runs in
`require_round_trip`, in the forms for one record, and in verification's `suspects`. A difference is a misfit before cutover, and a refused write after it. It covers a root row
that the record's join hides, whose record gives no row at all.

## Test
`MappedOldTablesTest`.

## Cost
One more comparison for each such table, in every mirrored write and every chunk of verification of a second migration. Not measured. Such records block cutover until the rows
are corrected, or the dataset is released and adopted as it is.

## What failed on the way
Nothing. Columns that the mapping leaves out looked like a relative, but `plan` already refuses them.
