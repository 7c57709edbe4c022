# The lock of an index build was free for a moment
Status: fixed.

## Who found it
`BuilderTest.workThatOutlastsTheIdleLimitKeepsTheLock`, which failed once in a whole suite on a busy machine.

## How it showed
A second builder got the lock while the first was still at work.

## Cause
A concurrent build waits for the transaction that holds our lock, so the holder commits and takes the lock again. Those were three round trips. The build could end,
and another builder come, in between. The first one's work then did not count and was repeated, so nothing was lost.

## Fix
The holder takes the lock for its session, commits, takes it for the new transaction and lets the first go, all in one round trip.

## Test
The test that found it. It fails only now and then without the fix, and that was not brought about again.

## Cost
None.

## What failed on the way
Nothing.
