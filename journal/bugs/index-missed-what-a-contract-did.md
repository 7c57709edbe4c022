# An index guessed what a contract had done to its records
Status: fixed. Row: R2. Checks: `search-contract-leaves-stale` `search-retype-leaves-stale` `search-retype-stops-searches`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
After the contract of a plan with `normalize`, or of a retype in a further table, searches disagreed with reads by key for good. The contract of
`int` to `bigint`, which changes no document, stopped searches for a full comparison.

## Cause
An index compares two descriptions of the catalog, and took tables that come and go for harmless. It took any new type of a field for harmful.

## Fix
The dataset's layout is part of that description, so every contract is a change. The contract's own transaction waives it (`FeedSources.atContract`)
if there is no `normalize` and no further table's column changes but in width. The root's fields are compared by each index, as before, but without
regard to an integer's or a `varchar`'s width. A look from before the contract cannot be stored over its word.

The layout is added by the statements that agents send, so the feed's format stays 4.

A `document` whose result depends on an integer's width was [fixed later](document-showed-an-integers-width.md).

## Test
`SourceTest.theContractOfARetypeChangesDocumentsUnlessItOnlyChangesAWidth` and `theContractOfASplitChangesDocumentsOnlyIfItNormalizes`. Three of their
seven cases failed without the fix; the others hold what must not change.

## Cost
A contract that is not waived stops searches for a full comparison. `plan` does not warn of that; docs/search.md does.

## What failed on the way
Having the contract note "stale" was dropped on paper: an agent's store of an earlier look would erase the note.
