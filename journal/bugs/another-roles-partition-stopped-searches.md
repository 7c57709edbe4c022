# A partition that another role had made stopped every search
Status: fixed. Check: `ctl-admins-partition-stops-searches`

## Who found it
An independent tester (a model).

## How it showed
After cutover a superuser added an empty partition to both stores. Once a record was written there, searches got 503 for good.

## Cause
Two causes. The feed read a new partition by its own name, to see whether it had rows, and had no right to; that needs no move. And the new store took any partition with rows for a load until `amend`,
which refuses one that our role does not own.

## Fix
The feed goes by the size of a partition that it may not read. The new store tells from the catalog whether a table has been a partition since it was made, with our row trigger untouched. Each of its rows has then landed.

## Test
`SourceTest.aPartitionThatOurRoleReadsOnlyThroughItsTableIsFollowed` and `UnfedAuthorityTest.anotherRolesPartitionStopsThemOnlyIfItMayHaveRowsThatNeverLanded`.

## Cost
None known.

## What failed on the way
Comparing the rows' age with the partition's was rejected on paper: it would scan the partition for each search.
