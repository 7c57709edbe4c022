# Restored controllers said that a rollback was done, and suspended a store that had served
Status: fixed. Row: L13. Checks: `operator-restore-rollback-says-done` `operator-restore-suspends-served-store`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
With a backup from `start` restored after a cutover, and one shard out of reach, `rollback` exited 0 with "no slice is cut over".
Once the shard was back, reads came from the new layout. After a lost cutover and rollback, a move's new store was suspended,
though it had served.

## Cause
Both took the restored state's word. Only a command that needed an epoch asked whether the stores had been seen, and one that is
already so needs none. And a recovery noted a lost handoff only if some slice was still cut over.

## Fix
`Commands.decide` refuses any accepted cutover, rollback, contract or `amend` while its dataset is `recovering` or `log_behind`, in one
place for tables and indexes, running or ended. A move whose stores are ahead of the backup counts as having served.

## Test
`RecoveryTest`: `aRollbackIsNotAlreadySoUntilEveryStoreHasBeenSeen` and `aNewStoreThatServedAfterTheBackupIsNotSuspended`.

## Cost
After such a recovery a move with `when_down: suspend` waits for its new store, even if the lost step was only a readmit.

## What failed on the way
Nothing.
