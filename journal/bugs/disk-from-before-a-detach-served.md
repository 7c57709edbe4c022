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

## Writes that no trigger sees
An independent tester (a model) then filled a table that was made after the detach (`ops-detach-witness-misses-new-table`), and the earlier disk served unasked. Only our triggers had told of writes.
In a group, any commit of the port that wrote something now counts, and in any move so does a look that finds the schema changed. `ReattachTest.andOfAGroupsNewTableAndOfAnyCommitThroughThePort` failed without that.
It costs a group's writing commit one more query.

## Why the last 25 ms, and the catch-up after `start`, stay open
Both were weighed on paper. Neither change would give a lost write back whole, since a detach has one copy.

- The first write could wait until an agent has seen its mark. But any link's agent may vouch, so all would have to, and a write would then wait for agents that it does not otherwise need.
- `start` could post writes before the catch-up. A restore would then get them back without the earlier ones that they were made from. And an agent of 0.5 that took over would skip the catch-up, since it takes posting for its end.
