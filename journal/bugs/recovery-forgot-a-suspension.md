# Controllers that are restored during a suspension stop routed traffic
Status: open.

## Who found it
An independent tester (a model) of recoveries.

## How it showed
With `when_down: suspend` and the new store down, the controllers were restored from a backup of before the suspension. Reads and writes got 503 until that store was back. Nothing was lost.

## Cause
The old store's fence is past the restored orders, and a link has no facts while its new store is silent. So the recovery cannot end.

## What was weighed
This was not built. The controllers could suspend the link again if its old server is in the trusted run, and says that it serves alone. But its report has only an epoch, which a forgotten cutover raises too, and the old store
must then not open. The agent would have to report the fences and since when the new store has been sent nothing, which is a new rule for the model in spec/.

## Test
`RecoveryTest.aSuspensionThatTheBackupLacksGoesOn`, which is expected to fail.
