# An alias that was added after a cutover did not follow the rollback
Status: partly fixed. Row: none. Checks: `client-alias-lost-in-rollback`

## Who found it
An independent tester (a model).

## How it showed
Its filter read a field whose analyzer the rebuild had changed. It stayed on the new layout, and `rollback --all` deleted it with no word. Release 06b7e546 moved it.

## Cause
The comparison of what a filter's fields mean came to be asked in both directions, and a rollback drops its obstacles, since nothing may stop one.

## Fix
Where the mappings object on the way back, the alias follows if it shows as many documents on the old layout as on the new. Both are refreshed and counted, up to three times, as writes go on.

## Test
`AliasesTest.anAliasFollowsARollbackToAnotherMappingIfItShowsAsMuchThere`, which failed without the fix. It also has an alias that would show more, and stays.

## Cost
Such an alias adds three to nine refreshes and counts to a rollback. Not measured.

## What failed on the way
Rejected on paper: moving every alias, which would have a negative filter show what it hides.

Left: an alias whose counts differ stays on the new layout and goes with it, and neither the reply nor `status` names it. Equal counts are evidence, and no proof, of equal documents.
