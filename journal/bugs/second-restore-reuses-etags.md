# A second restore of the controllers gave ETags out again
Status: fixed. Check: `ops-second-restore-reuses-etags`

## Who found it
An independent tester (a model).

## How it showed
A dataset was adopted after one restore, lost by a second, and adopted afresh. Two values had the ETag `10001.1`, and a stale `If-Match` overwrote the later one.

## Cause
After any number of recoveries, a dataset that the state lacked began at epoch 10,001, and at 1 again once the recovery had left the audit log. A released one repeated its epochs if one backup was restored twice.

## Fix
Each recovery opens an era of ten million epochs, numbered by its second, and every later adoption begins there. The revision already holds that time, so nothing new is stored, and a cluster that 0.5 recovered is mended too. An index's versions hold an epoch's place in its era. A clock that is wrong repeats an era only if it gives the very second of a lost recovery, or is behind the last recovery that the backup holds.

## Test
`RecoveryTest.oneBackupThatIsRestoredTwiceGivesNoEpochTwice` and `DocumentsTest.aVersionOfALaterEraReadsBack`.

## Cost
Such a dataset's epochs have 15 digits, also in the names of its indexes. An agent of 0.5 cannot feed those.

## What failed on the way
The time in milliseconds as the epoch: an index's version has only 23 bits for it. A count of recoveries repeats when one backup is restored twice. A mark left in the store would outlast `release`, which promises no trace. The nodes' memory is lost with the folder of `serve`.
