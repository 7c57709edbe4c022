# After a recovery or a wrong address, no command led on
Status: partly fixed. Row: H5. Checks: `control-recover-bars-rollback` `control-backup-before-start` `control-log-behind-for-good`

## Who found it
An independent tester (a model), of the controllers.

## How it showed
After `controllers recover` with a move's new store dead, every form of `rollback` was refused. After a restore from before a `start`,
so were `start`, `rollback` and `release`. A shard that had for a moment had the address of a test system's copy stayed `log_behind` at its own.

## Cause
A halted dataset gets no epoch, and each way out needs one.

## Fix
Three commands may end a halt, each by first raising every intent 10,000 past all epochs seen (`Recovery.leap`):

- A detach, if each old server is in its trusted run and not ahead of the state. Any lost step that took a write from it would have raised its fence.
  After a lost cutover it is ahead, and at first nothing led on. `--old-store-lost-nothing` now does, once a look has read its epoch, and unless another link shows a contract.
- `release`, if no shard shows a move, a slice that is cut over, or open new tables. Otherwise the layout that it keeps might not be the one in use.
- `readdress` of the one shard that is ahead, outside a move. Looks under earlier orders then count for nothing, so a late one does not halt it again.

A dataset that the backup lacks can be neither adopted nor released, since its schema may be another cluster's. The manual now says how to drop that, and the refusal points there.
A new adoption would have begun at epoch 1 and given its ETags out again, so after a recovery an unknown dataset's epochs begin past 10,000.

## Test
`RecoveryTest`: `theStatementDetachesAMoveWhoseOldStoreIsAheadOfTheBackup` and `aDatasetThatTheBackupLacksIsAdoptedPastItsLostEpochs`, which failed without their fixes;
`aMoveIsDetachedWithoutItsNewStoreUnlessTheOldOneIsAheadOfTheBackup`, `aDatasetWithAnUnknownSplitThatIsNotCutOverCanBeReleased`
and `theEpochOfAnotherSystemIsForgottenWithItsAddress`.

Both were also run on a fleet whose controllers were restored to before a cutover and an adoption.

## Cost
If the log really was behind, and the shard is then given the address of a standby that lacks the lost steps, the evidence is gone with them.

## What failed on the way
The first version let `release` through after any unknown split. An existing test refused that after a cutover, and rightly, since the
application may be on the new tables. That case, and a wrong address in a move, still need a later backup.
