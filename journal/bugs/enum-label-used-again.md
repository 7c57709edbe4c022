# `amend` took a renamed enum value for an added one
Status: fixed. Checks: `operator-amend-enum-label-used-again`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
The old store renamed `pending` to `open` and added `pending` again. `amend` added `open` to the new store, and the advised `repair` turned the renamed rows back to `pending`.

## Cause
An enum's statement goes by labels, and every earlier label was still there.

## Fix
The shard where the change was made compares its oldest values, by OID, with the labels that were agreed. If they differ, `amend` refuses until every shard has the
change. The amendment then holds the renames before the additions, for an earlier disk or a store that is built afresh.

## Test
`RedefinitionTest.aRenamedEnumValueWhoseLabelIsUsedAgainIsNotTakenForAnAddedOne`, which failed without the fix.

## Cost
The operator makes such a change in both stores, or runs `amend` between its two statements.

## What failed on the way
Comparing the order of the result misses a label that is added again right after the renamed one. Carrying the rename unasked was rejected: a dump, or a
wraparound of OIDs, between an `ADD VALUE ... BEFORE` and its `amend` looks the same. That case is refused too, until both stores have the change.

Its amendment then held a wrong rename: on an earlier disk, a row that was `wild` became `sad` (`norIsAnAddedOneTakenForARenamedOneAfterADump`). A dump makes all values in one
transaction, so the renames are now left out if more values than were agreed have one `xmin`. A true rename whose label is added again, and then dumped before its `amend`, cannot
be told from that, so an earlier disk gets only the addition.
