# A test of twenty writes to one record found none served
Status: the test is replaced. Row: T1. Checks: none

## Who found it
A whole run of the tests, at a load average of about 200.

## How it showed
`WholeTransactionTest.aTriggerThatStaysSeesEachOfManyWritesToOneRecord` found the history empty.

## Cause
A write waits 4 s for its turn, and then gets 503 with no effect. With four such tests on one busy core, 39 of the first 40 writes got that. The test let any write fail, but
needed one to pass, so it timed a cold store's first write.

## Fix
Each write is sent again after that 503 and no other failure, as a client would. All twenty must then be in the history exactly once. The earlier form would have passed
with one of them, and with a refused write that was applied.

## Cost
None.
