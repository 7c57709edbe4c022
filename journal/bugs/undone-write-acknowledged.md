# A write that was undone got 200
Status: fixed. Row: new. Checks: `core-undone-write-acknowledged`

## Who found it
An independent tester (a model) of the core.

## How it showed
After a move's cutover, a table of the new store's own had a deferred trigger that wrote the record again. A `PATCH` that the old store refused was undone, and got 200.

## Cause
The answer's version was read before such triggers fired, and only the later version was posted. The agent asked whether the answer's version had been undone, and heard no.

## Fix
The fix for replies that missed another table's deferred trigger, which was made at the same time, cures this too: such triggers fire before the answer is read.

## Test
`WholeTransactionTest.aWriteIsToldThatItWasUndoneThoughAnotherTablesDeferredTriggerWroteItAgain` guards it. It was written after that fix, so only the check was seen to fail.

## Cost
None.

## What failed on the way
Nothing.
