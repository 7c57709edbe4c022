# A deleted record's value overwrote that of the record which took its key
Status: fixed. Checks: none

## Who found it
It was suspected from reading, after the same mistake in an index's feed.

## How it showed
A column was added in the new store, and record 3 got `red` there, at counter 105. After a rollback the record was deleted, its tombstone was collected, and it was made again
with `blue`. When its counter came to 105 again, `amend` put `red` over `blue` in both stores. With no `amend`, the courier of that one write gave `red` back to the new store.

## Cause
The mirror keeps an added column's values with the version that they came with, but it kept only the counter. The floor keeps a counter from being used again only within an epoch:
a tombstone of an earlier epoch goes whatever its counter.

## Fix
The table `added` has the epoch too, and both comparisons use it.

## Test
`AddedValuesTest.noneReachesARecordThatWasMadeAgainAndHasComeToTheSameCounter`. Both cases failed before.

## Cost
Eight bytes for each kept record.

## What failed on the way
The first two tries did not show it. Counter 8 never comes again, since the first sweep puts the floor at 100. At 105 the tombstone stayed, until a readmit had raised the epoch.

## At any later version
At a later version `amend` fills only a column that is null or at its default. But a version does not tell whether the record was updated, or deleted and made again, and the new one got `red`.
A write that deletes a record now drops its kept values (`forget_added`). A lone routed update of one table pays nothing for that, and any other write one look at an empty table.
Doing it as the courier clears the entry would have missed a record that is made again at once. All three cases of `norOneThatWasDeletedMeanwhileAndHasNoneOfItsOwn` failed before.

The first form of that asked only whether the record was still there. It now asks for each row, by its key (`norARowThatWasMadeAgainWithinItsRecord`, which failed before).
