# An old disk was served unasked if the new store came back empty
Status: fixed. Row: L11. Checks: `admitted-old-disk-taken-unasked`

## Who found it
docs/controllers.md admitted it. An independent tester (a model) wrote the check.

## How it showed
After cutover both servers fail. The old one returns from a backup, and the new one empty, as it is before its own restore begins.
The link opened by itself, and a balance that had been acknowledged and read as 100 read 0. Had the new server stayed down, the link would have waited.

## Cause
A readmit makes the old server's run trusted, on the ground that the new store has given it what it lacked. An empty one gives nothing.

## Fix
A link's facts say whether its new store has been through any readmit since it was built (`newIsBlank`). If it has not, the link was once
attached, and the old server's run is not the trusted one, no readmit is ordered (`Detaches.isUnvouched`). Nor by a plain `rollback` or a
recovery of the controllers, which could each order one. `status` shows `old_store_restarted`. The link goes on when the new store gets its disk, or on
the operator's statement. This only withholds a step, so the model in spec/ stands.

## Test
`DetachesTest`: `anEmptyNewStoreDoesNotVouchForARestartedOldServer`, and `anEmptyNewStoreIsReadmittedBesideATrustedOldServer` for the
ordinary case. Torture still deals a restart beside an empty disk, and its operator now makes the statement, which is true there. It fails the run if no old server has restarted since the last verification.

## Cost
An old server that merely restarts while the new store is replaced by an empty one now waits for an operator, since its disk cannot be told from an old one.

## What failed on the way
One case stays: if both stores go back to backups, neither can show it.

The first fix missed an old server that is restored in the middle of the empty store's readmit, since the store stops being blank when that
begins. "Has not finished its copy" would cover it, but would stop the link after every power cut during a copy. A column in the store would be exact, but
needs a lock on a table that every write reads. So the controllers remember: facts that were blank stay so until the readmit has opened the link, or a
disk with a finished copy comes (`Looks.stillBlank`). `DetachesTest.norDoesItVouchInTheMiddleOfItsOwnReadmit` failed without it. This case was shown
only there, not on a fleet. Its cost: a store that gets back a half-copied disk after such a readmit has begun counted as blank, until [it could say that it had ended one](filled-store-taken-for-empty.md).
