# A disk from before a detach served without the writes since
Status: fixed. Checks: `listed-old-disk-undoes-detached-writes`

## Who found it
An independent tester (a model), from the costs in [attaching a detached store](../attaching-a-detached-store.md). After a restore, the port showed 0 of 10 acknowledged writes, with no command given.

## Cause
The controllers lifted the detach for any disk that lacked it. Clients then wrote on that disk, so a later backup could no longer simply be restored.

## Fix
They lift it only on an agent's word that [nothing was written since](../witness-of-a-detach.md). Otherwise the link stays closed until a later disk comes, or an operator runs `start`.

**Left open:** a backup from after the detach cannot be told from a restart. And once `start` has attached the store again, any disk is readmitted, also before the catch-up has ended.

## Test
`DetachesTest.butItWaitsForTheOperatorUnlessAnAgentSawThatNothingWasWrittenSince`, and `ReattachTest.theOldStoreTellsOfEachKindOfWriteThatItTakesAlone`.
