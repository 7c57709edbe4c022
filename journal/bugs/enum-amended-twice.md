# A store that missed two amendments of an enum never caught up
Status: fixed. Row: none. Checks: `operator-two-amends-bar-readmit`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
One `amend` carried an added value, and a later one a renamed value. A store that then came back on an earlier disk, or empty, stayed closed, and
so did the link. `start` after a detach failed the same way, with no fault.

## Cause
An amendment keeps only the last statement for each definition. An enum's statement works out from the labels whether values were added or renamed,
and refuses if it finds both.

## Fix
The later statement now holds the earlier one, and runs it first on a shard whose labels are neither the earlier ones nor the wanted ones
(`Redefinition.following`). So a shard takes the same steps as the others did. The statement is still one text, so no format changed.

## Test
`RedefinitionTest.aStoreThatMissedSeveralAmendmentsOfAnEnumGoesThroughEach` restores the old store from before three amendments, one of which reuses a label, and
then builds the new store afresh. It failed without the fix. The check passes, also with `new`.

## Cost
About 1 kB in the controllers' log for each amendment of an enum.

## What failed on the way
Nothing was tried and dropped. From reading, two cases stay: amendments that an earlier release recorded have no earlier statement, and a disk that was saved
between an `ALTER` and its `amend` counts as altered again if a later amendment changed the same definition.
