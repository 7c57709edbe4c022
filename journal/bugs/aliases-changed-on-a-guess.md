# Aliases and pipelines were changed on a guess
Status: fixed. Row: R3. Checks: `search-alias-loses-filter` `search-alias-filter-changes-meaning` `search-rollback-keeps-pipeline` `search-suspended-alias-reopens`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
A tenant's alias showed other tenants' documents, in two ways. After a rollback, searches found no record. The alias of a suspended layout began to
answer again, with a deleted record.

## Cause
| | |
|---|---|
| Lost filter | Any filter with our `must_not` was taken for our wrapping, and its other clauses were thrown away. |
| Changed meaning | A filter's field only had to exist in the new layout. As `text`, `acme` also matches `acme-rival`. |
| Pipeline | The serving layout's went to every layout without one, the old one too. |
| Reopened | OpenSearch 3.5.0 lifts `index.blocks.read` at its next look at the disks. |

## Fix
- `Tombstones.usersPart` unwraps a filter only if wrapping its inner part gives exactly that filter.
- `FieldMeanings` gives each field's mapping with its analyzer's whole definition, and `AliasFit` compares those at the plan and at each switch.
  Parameters of scoring and storage, and an integer's width, do not count. Names in inline scripts and query strings do.
- A pipeline passes only to newer layouts.
- The index that shuts the aliases is closed, and each call checks that, and adds any alias that has come since.

On the way: that index counted as a second holder of the stable alias, so a suspended layout could not be rebuilt (`alias_of_several`).

Still open: a search with `ignore_unavailable` or a wildcard skips a closed index, and so reads the suspended layout.

## Test
In `AliasesTest`: `aFilterThatHidesTombstonesItselfKeepsItsOtherClauses`, `aFilterWhoseFieldWouldMeanSomethingElseIsRefused` and
`anOldLayoutGetsNoSearchPipelineFromTheNew`. `AliasShutterTest` now lifts the block itself, expects 400 where it had 403, and has
`aSuspendedLayoutCanBeRebuilt`. All failed without the fix.

## Cost
A rebuild that changes the analyzer of a field which an alias filters by is refused until that alias is removed.

## What failed on the way
Nothing.
