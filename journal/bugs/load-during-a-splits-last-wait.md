# A split's rollback left a load that began while it waited for its lock
Status: fixed.

## Who found it
The README admitted it, as what was left of [carrying loads](rollback-reverted-a-load.md).

## How it showed
A rollback had found no load, and waited for a writer. That writer then turned our triggers off, changed rows and committed. The old layout served without those changes.

## Cause
Nothing tied the rollback's last look to the transaction that raises the fences.

## Fix
That transaction now fails, under the fences' lock, if one of our triggers has been changed since the look or is being changed. The agent comes again, and carries the load. A move's close does the same.

## Test
`WayBackTest.aLoadThatComesWhileTheRollbackWaitsForItsLockIsCarried`.

## Cost
Two queries of `pg_trigger` under the lock. A partition that is made in that moment costs the rollback another try.
