# A read-only report held up cutover
Status: fixed

## Who found it
An independent tester (a model). pgjdbc sets the level for the session, and sends only `BEGIN READ ONLY`.

## Cause
The port went by the words of `BEGIN`.

## Fix
Before a block that is read only, by its words or by default, the port asks the server for the session's level. Only READ COMMITTED is remembered, until the session changes, since a block that wrongly holds the gate is safe. A report costs one more round trip.

## Test
`OrdinaryWorkTest.aReportHoldsNoGateWhereverItsModesWereSet`.
