# An alias that was added after a cutover did not follow the rollback, and was deleted
Status: fixed. Row: none. Checks: `client-alias-lost-in-rollback` `edge-rollback-deletes-alias`

## Who found it
An independent tester (a model).

## How it showed
Its filter read a field whose analyzer the rebuild had changed. It stayed on the new layout, and `rollback --all` deleted it with no word. Release 06b7e546 moved it.

## Cause
The comparison of what a filter's fields mean came to be asked in both directions, and a rollback drops its obstacles, since nothing may stop one.
Dropping a layout ignored them too, so a contract lost an alias that had been put on the old layout after the cutover.

## Fix
Where the mappings object on the way back, the alias follows if it shows as many documents on the old layout as on the new. Both are refreshed and counted, up to three times, as writes go on.

An alias that still cannot follow is moved, before its layout is dropped, to an empty, closed index that has the layout's mappings: `switchback-NAME-N-was-dropped`.
Its filter is kept there, a search gets an error with that name, a write cannot make an index of the alias's name, and `status` names it as `alias_fails`.

## Test
In `AliasesTest`, `anAliasFollowsARollbackToAnotherMappingIfItShowsAsMuchThere` and `anAliasThatCannotFollowOutlastsItsLayoutAndFails`. Each failed without its fix.

## Cost
Such an alias adds three to nine refreshes and counts to a rollback. Not measured. The closed index is the operator's to delete. A cluster that makes no index [gets another way](stranded-alias-barred-a-drop.md).

## What failed on the way
Rejected on paper: moving every alias, which would have a negative filter show what it hides; and holding the drop until the alias is removed, which would stop a rollback.

Left: nothing names the alias between a plain rollback and the drop, while it still answers rightly. Equal counts are evidence, and no proof, of equal documents.
