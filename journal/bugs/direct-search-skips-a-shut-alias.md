# A direct search can skip a shut alias
Status: open.

## Who found it
A developer (a model), by reading.

## How it showed
With `ignore_unavailable` or a wildcard, a search of a suspended layout gets its earlier documents.

## Cause
An alias is shut by a closed index beside the layout, and such a search asks to skip closed ones.

## Fix
None. A failing filter on each alias, as on a full disk, would stop `ignore_unavailable`. But each suspension would then rewrite the team's aliases twice, and [each rewrite can lose their change](alias-change-overwritten.md).
A wildcard also fits the layout's own name, which no filter guards. A block on reads would stop our own catch-up.

## Test
`AliasShutterTest.aSearchThatSkipsClosedIndexesGetsNoEarlierDocument`, as an expected failure.

## Cost
None.

## What failed on the way
Nothing was built.
