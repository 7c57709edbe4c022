# A commit that was refused had notified
Status: fixed. Row: L4. Check: `wire-refused-commit-notifies`

## Who found it
An independent tester (a model).

## How it showed
With the new store down before cutover, a block that changed no row and ran `NOTIFY` got `40001` three times, and its listener heard three.

## Cause
The port committed first and asked afterwards whether the results might be shown. It took a transaction with no id for one with no effect, but `NOTIFY` gets its id inside the commit, and `SET` needs none.

## Fix
Unless it has a write to settle, a transaction is cleared before its commit. Only a lone read that names no function still commits first.

## Test
`NoEffectTest.aRefusedCommitNeitherNotifiesNorKeepsASetting`. `SettlingTest` expected `08007` for a write to a table that stays; it now expects `40001` and no row.

## Cost
One more round trip to the old store for a transaction that writes no moving row, before cutover.

## What else was weighed
Answering `08007` after the commit would have been true, but leaves the client not knowing. The first draft asked only `unsettled` before the commit, which made a write to a table that stays depend on an agent; it now also asks whether the transaction met an unsettled table, as the commit did.
