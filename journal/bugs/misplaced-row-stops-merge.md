# A row on the wrong shard stopped a merge, and `status` blamed a lock
Status: fixed. Row: H6. Checks: `dba-reshard-misplaced-namesake`

## Who found it
An independent tester (a model), acting as a DBA.

## How it showed
After `adopt`, plain SQL put a row on a shard that its placement does not name, with the key of a real record. A move of both shards into one stayed at 0%.

## Cause
An old shard gives all of its rows to its own link. A new shard that has several links tells them apart by the placement value. So `copy_in` stored a version that
it then did not count as its link's, took the miscount for a courier's write, and tried again for ever. By reading, a stray row with no version would have been stored under its namesake's key.

## Fix
The new store takes nothing for a link whose key is another link's, in the copy or in a readmit. Verification reports that key as a difference, says that it is misplaced,
and gives the way on. So the move cannot be cut over, and no repair touches either row.

## Test
`StrayRecordsTest.aRowOnTheWrongShardIsNamedAndNeverTakesItsNamesakesPlace`.

## Cost
One more pass over each chunk's keys; not measured. The row cannot be deleted while the move runs, since it has no fence there, so the way on is `rollback --all`.

## What failed on the way
Nothing.
