# An old store's backup that was taken under writes could never repeat a deploy
Status: fixed.

A check took a base backup before the cutover, ran a deploy, and restored the old store. The link stayed closed for good with `deploy_missed`.

## Cause
A disk with writes of its own must not repeat a deploy, and any entry in its outbox counted as one. But a backup of a busy store has the entries that were in flight, which the new store got a moment later.
The earlier test took its disk after the cutover, when the old store posts nothing.

## Fix
Before it takes a deploy in, a closed old store asks the new one about its entries, with the readmit's own comparison, and clears them if the new store has each version, a later one, or a horizon past it.
An entry that is left still refuses the deploy. So does one of a database that was put back, whose write a later version may only hide.

Draining the outbox first cannot work, since stores at different amendments exchange no records.

## Test
`MissedDeployTest`, and the row `deploy-clears-unsent` of the model
