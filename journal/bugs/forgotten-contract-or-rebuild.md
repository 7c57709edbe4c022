# Controllers that had forgotten a contract or a rebuild left no way on
Status: fixed. Checks: `ops-forgotten-contract-strands-move` `ops-forgotten-rebuild-bars-release`

## Who found it
An independent tester (a model).

## How it showed
After a restore from a move's window, `status` said that the healthy new store had lost the data, and all traffic failed. After one from before a rebuild, `release` of the dataset asked for that of its index, which was refused.

## Cause
The controllers ordered the contract again, but no link was left to report it, and the emptied old store counted as lost. An index's release needed an epoch, which a halted dataset does not get. So did removing a service, which also bars a release.

## Fix
A link that sees no move, or no old server, asks whether the new store holds the new layout as its own, at a later epoch. The recovery then ends the move at once. `release --detach` of a halted dataset's index needs no epoch: the shards drop whatever layouts they hold, OpenSearch is left alone, and the dataset is reconciled. Removing a service needs none either.

## Test
`ControllersIT.aBackupFromBeforeACutoverUndoesNeitherItNorALaterContract`, which left this out for a move, and `RecoveryTest.anIndexWithAForgottenRebuildCanBeGivenUpAndItsDatasetGoesOn`.

## Cost
One more query of the new store in a look that finds no link. An indexed dataset's forgotten contract costs its index, since nobody can tell whether that was rebuilt afterwards.

## What failed on the way
A migration whose start is forgotten still halts its dataset once it is cut over, as does any such move. The stores hold neither its plan nor the other store's address. The agents' last orders do, so the controllers might take a migration back from those. That has not been tried.
