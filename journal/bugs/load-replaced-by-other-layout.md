# A write through the other layout replaced rows that were loaded past our triggers
Status: fixed. Row: L17.

## Who found it
It was left over from [the advised repair](repair-takes-stale-side.md).

## How it showed
After cutover, a load ran on one layout with its triggers disabled. The next `UPDATE` of that record in the other layout, or a PUT, put the earlier values back. Nothing was saved, and verification then passed.
After the first fix, a write that a trigger made still did so.

## Cause
The mirror makes one layout equal to the other. After the write it cannot tell the writer's change from an earlier difference.

## Fix
While a table's triggers have been touched since the last clean verdict, each written record is compared as it was before the write, and one that differed is refused until
the repair. A routed write compares first. For plain SQL a `STABLE` trigger does, which has the statement's own snapshot. It fires after the mirror, so it also notices a load that the
mirror has waited for, and fails that statement with `40001`. Whether there is anything to ask is settled when the trigger is planned.

The snapshot of a statement within another has the outer one's unmirrored work, which looks like a load. So such a statement leaves its keys in the table `unvetted`, and the outer one's trigger compares them.
Where the outer statement is on some other table, nothing is unmirrored, and the inner one compares its own. A routed write has no such trigger. It opens a cursor before it writes and fetches from it afterwards,
so the comparison runs last, in the earlier snapshot.

Triggers that were off on a partition alone, as `pg_restore --disable-triggers` has them, were not noticed at first. The copies there now have marks of their own, so that a partition may still come or go.

## Test
`BypassTest.aLoadedRecordTakesNoWriteThroughTheOtherLayoutUntilItIsRepaired` and `aWriteThatHasWaitedForTheLoadDoesNotReplaceIt`. All three cases failed before.
`norDoesItTakeOneThatATriggerMakes` has a trigger on another table, on the written layout and on the mirrored one, a PATCH and a batch. All five went through before.
`triggersThatWereOffOnAPartitionAloneCountToo` failed before too.

## Cost
One more trigger call for each statement once the copy has ended. After a load or a restored dump, one comparison for each written record until the next clean verdict, and a row written and deleted for each
statement within another. In a split of partitioned tables each statement also opens all partitions once more, so that its plan depends on them. Not measured.

## What failed on the way
Saving the rows before each overwrite was considered: it would have buried the few that matter among all that were written, and still lost the update.

The trigger that looks for such a load is STABLE, and so was given the guard against rewrites. Plain SQL that had waited for a rewrite then got `40001`. `RewriteTest` caught it, and the trigger now names no table itself.

Not covered, by the code:
- Another record that a trigger writes when a repair, or the mirror of a postponed record at commit, sets it off. A refusal there could keep the repair from ending.

Still open, and shown on a fleet (`write-overwrites-running-load`): a load that commits between a statement's snapshot and its mirror, while the triggers stay off. That is no mere moment, since the mirror
waits for the load's row and then replaces it. A load set 700, a write added 1 to the earlier 1, and both layouts hold 2. A load that turns the triggers off and on in its own transaction is safe.
Three fixes were worked through on paper, and none was built:
- Refusing every write through the other layout while the triggers are off is complete. It also stops all of the shard's routed writes for as long as the load takes.
- Asking after the mirror who replaced the snapshot's rows needs their `xmax`. The mirror locks a root and then writes it in a subtransaction, so that is often a multixact, which SQL cannot tell from a transaction's id. It also misses a loaded row that the mirror deleted.
- Locking the record's rows with `NOWAIT` before the mirror ends the wait, but misses a load that commits while the statement runs. To keep the order of locks it must go into each form of the mirror.

## The fix that closed it
The first of those three was built, since it alone is complete. While a capture trigger is off on a table or one of its partitions, a write through the other layout gets `55000`, and a routed one 503.
Turning the triggers on again waits for the load, so from then on the snapshot shows all of it, and the comparison above is enough.
A fourth idea, to lock the loaded table before the mirror, fails as the third does: the statement's snapshot is older than any trigger's lock.
`BypassTest.whileALoadMayBeRunningTheOtherLayoutTakesNoWrite` holds it.
