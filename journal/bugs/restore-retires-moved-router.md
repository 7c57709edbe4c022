# A restore of the controllers retired every router that had been redeployed
Status: fixed. Row: new. Checks: `operator-restore-retires-moved-router`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A router was stopped after the backup, and started at another address. At `controllers restore` it got 410, and answered 503 until it was restarted.

## Cause
`Roll.absenceOf` took a name that the roll has at another URL for a retirement, also where that entry came with the backup. [An earlier fix](empty-controllers-retire-routers.md) had mended the other two terms of that condition.

## Fix
After a recovery, only a retirement or a leave since then retires a router. Any other joins again, beside the backup's entry, which the operator retires as any dead router's.

## Test
`RecoveryTest.aRouterThatHasMovedSinceTheBackupJoinsAgain`, which failed before. The check passed afterwards.

## Cost
None.

## What failed on the way
Nothing.
