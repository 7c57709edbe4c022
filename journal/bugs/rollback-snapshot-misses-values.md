# A snapshot missed the values that a rollback carried
Status: fixed. Row: L5. Checks: `swap-rollback-snapshot-misses-values`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
A `REPEATABLE READ` transaction counted 0 of 500 values that were committed before it began.

## Cause
Only cutover waited for older snapshots, though a rollback writes the old table too.

## Fix
The swap back waits for snapshots older than the last amendment, repair or arrived partition. With none of those it waits for nobody.

## Test
`WayBackTest.theNameWaitsForASnapshotOnlyIfThatWouldMissSomething` failed without the fix.

## Cost
A long report holds up the names, but not the authority. Functions that an upgrade made count as an amendment's.
