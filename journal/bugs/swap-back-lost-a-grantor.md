# A swap left stored numbers behind, and a swap back lost a grantor
Status: fixed. Both were known issues.

## Cause
One rule made both: that nothing may hold up a swap. So a `regclass` that our role could not update was logged and left, a large or adopted table was updated afterwards, and the owner granted what another role had passed on.
That role's `REVOKE` then did nothing, with no error.

## Fix
The authority still moves at once, but the names wait. A swap in either direction asks for the same things as `plan`, and `status` gives the `GRANT`.
All stored numbers change in the swap's transaction: those of adopted tables at its very end, when our triggers are whole again.

A refusal once met an append-only log, and was [narrowed to keys](swap-changed-more-than-alter-table.md). But a search of a log by `regclass` is wrong too. So it is refused again, with a declaration as the way on.

## Options that were not built
Scanning a large table before the lock, and skipping it if it holds nothing, would miss an audit trigger's first row. `plan` warns of a table over 32 MB instead.
An `oid` column that we cannot read is not asked about: most hold large objects, and one in any other application's schema would refuse every swap.

## Test
`SwappedRightsTest.aSwapBackWaitsUntilWeCanActAsAGrantorWhoseRevokeThenWorks`, and in `SwappedDependentsTest`, `aLogThatWeCannotReadOrUpdateBarsPlanAndCutoverUntilItIsDeclared` and `aLargeTableAndAnAdoptedOneFollowInTheSwapsOwnTransaction`.
