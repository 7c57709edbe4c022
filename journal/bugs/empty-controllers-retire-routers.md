# Controllers on empty folders retired every router
Status: partly fixed. Row: H5. Checks: `operator-restore-retires-returned-router`

## Who found it
The project's own documents.

## How it showed
With all three folders gone and the controllers started again, every request got 503 `router_retired` until its router was restarted.

## Cause
Any router that was not on the roll was told that it had been retired.

## Fix
`Roll.absenceOf` looks for the retirement in the audit log. A router that a recovery has forgotten is put back on the roll. One that the controllers have never heard of gets 503 `unknown_router`, logs it, and keeps its routes. Left: agents ignore the empty controllers only while those have a lower revision, and a node that restarts meanwhile serves nothing.

## Test
`ControllersIT.routersOutlastEmptyControllersAndKeepARestoreFromRevivingAToken` failed without it.

## Cost
None measured.

## What failed on the way
An id for the cluster would be plainer, but needs a new stored format, and a backup from before it has none.

A tester of the fix had a router that was down at the time of the backup retired by the restore. Only what follows a recovery counts now (`aRouterIsRetiredOnlyByWhatHasHappenedSinceTheRecovery`; only the check was seen to fail).
