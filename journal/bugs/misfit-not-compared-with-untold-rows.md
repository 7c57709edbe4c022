# A misfit was not compared with rows that hold more than their record
Status: fixed.

## How it showed
A backup had child rows with no root row. The root was then loaded with the triggers off, and the record became a misfit of a move. The old store was restored, and opened without the root.

## Cause
The readmit judged a misfit by asking whether the old store's rows were exactly those of the kept record. Rows that no record can tell never are, so they were passed over, lest a readmit drop them for no reason.

## Fix
For those it compares the two records' text, at equal versions. If that differs, the earlier disk saves its rows and gives way, as for any other record. If not, the untold rows stay.

## Test
`EarlierDiskTest.evenWhereItsRowsHoldMoreThanTheirRecordTells`
