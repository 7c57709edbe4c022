# A rebuild's rollback brought back a layout that had not followed a shard's restore
Status: fixed. Row: none. Checks: `operator-restore-then-index-rollback`

## Who found it
The tester of the operator's tools (a model), at 8ff4ad2c.

## How it showed
A shard was restored, after a rebuild's cutover, from a backup older than the old layout. After `rollback`, searches got 200 with a record that the shard had lost, for good, and `status` had no blocker.

## Cause
A shard that knows nothing of a layout was taken as harmless for every layout that does not serve, because a layout is verified before it serves. That holds for a cutover, but a rollback has no gate.
The old layout was mended only by luck, where the serving one's catching up raised the same record's version.

## Fix
`IndexSourceWatch.isHarmless` passes over such a shard only for a layout that is later than the serving one. An earlier one is compared with the records, as the serving one is.

## Test
`SearchSourceIT.aLayoutThatARollbackBringsBackHasFollowedADiskFromBeforeIt`, which found the lost record before the fix.

## Cost
Such a restore has two layouts compared, and not one.
