# A wrapped transaction committed a value that it had computed from an undone write
Status: fixed. Row: none. Checks: `wrapper-writes-on-undone-read`

## Who found it
The tester of the clients (a model), at 8ff4ad2c.

## How it showed
After a move's cutover, a transfer on account 1's connection read account 2 while a deposit of 1,000 was on its way to the old store, which refused it. The transfer then wrote 1,010 there, and both stores kept that.

## Cause
`reads_stand` waited for the unsettled writes of the transaction's placement value and of the records that it wrote. It then looked for undone ones of the placement value alone.

## Fix
Both look at the same records.

## Test
`WholeTransactionTest.aWriterOfARecordThatWasUndoneMeanwhileIsToldToRunAgain`, which failed before the fix.

## Cost
Such a writer gets `40001` even if it read the record only after the undoing. Nothing is added for a transaction during which no write was undone.
