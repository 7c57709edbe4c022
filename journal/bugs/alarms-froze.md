# Every controller's alarms and metrics froze
Status: fixed. Checks: none

## How it showed
After OpenSearch restarted under an index that had no rebuild, `/metrics` stood still, and the console showed a dead store as green.

## Cause
There were two. The advice for a layout that is verified after its return asked whether "the migration" was paused, and such an index has none.
And the observer logged the exception and went on showing its last picture as if it were new. All controllers hold the same state, so all froze together.

## Fix
The advice no longer needs a migration. One migration's failure now raises `not_observed` for it alone. A picture that is over 10 s old, for
whatever reason, raises it for the cluster, and loses its figures. The metrics are shown by a thread of their own, so a look that hangs is noticed too.

Clearing an old picture's alarms was rejected: the webhook would have announced that they had ended.

## Test
`IndexSuspensionsTest.anIndexWithNoRebuildIsShownWhileItIsVerifiedAfterItsReturn` failed with the exception. `PicturesTest` covers the age.
The seeded simulation of indexes had never asked for the console's details, which is why it missed this. It now does after each step.
