# A cutover brought back a search pipeline that had been replaced
Status: fixed. Row: none. Checks: `client-search-pipeline-goes-back`

## Who found it
An independent tester (a model).

## How it showed
The team replaced the serving index's default search pipeline while a rebuild waited. After the cutover searches showed 8 documents where 3 were allowed.

## Cause
The pipeline was passed on only to a layout that had none, so our earlier copy was taken for the layout's own.

## Fix
A marker alias records each pipeline that we pass on, before it is set. A newer layout whose pipeline has a marker follows the serving one, also when that is removed.

## Test
`AliasesTest.thatCopyFollowsTheServingLayoutsUntilItsTeamChangesIt`, which failed without the fix.

## Cost
One more alias for each pipeline that is passed on.

## What failed on the way
Rejected on paper: going by the plan alone, which would overwrite a pipeline that the team has set on the new layout.

Left: a copy that an earlier release made has no marker, and counts as the layout's own.
