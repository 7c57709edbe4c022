# A write through the other layout replaced rows that were loaded past our triggers
Status: partly fixed. Row: L17.

## Who found it
It was left over from [the advised repair](repair-takes-stale-side.md).

## How it showed
After cutover, a load ran on one layout with its triggers disabled. The next `UPDATE` of that record in the other layout, or a PUT, put the earlier values back. Nothing was saved, and verification then passed.

## Cause
The mirror makes one layout equal to the other. After the write it cannot tell the writer's change from an earlier difference.

## Fix
While a table's triggers have been touched since the last clean verdict, each written record is compared as it was before the write, and one that differed is refused until
the repair. A routed write compares first. For plain SQL a `STABLE` trigger does, which has the statement's own snapshot. It fires after the mirror, so it also notices a load that the
mirror has waited for, and fails that statement with `40001`. Whether there is anything to ask is settled when the trigger is planned.

## Test
`BypassTest.aLoadedRecordTakesNoWriteThroughTheOtherLayoutUntilItIsRepaired` and `aWriteThatHasWaitedForTheLoadDoesNotReplaceIt`. All three cases failed before.

## Cost
One more trigger call for each statement once the copy has ended. After a load or a restored dump, one comparison for each written record until the next clean verdict. Not measured.

## What failed on the way
Saving the rows before each overwrite was considered: it would have buried the few that matter among all that were written, and still lost the update.

Not covered: a write that a trigger makes, since its snapshot has the outer statement's unmirrored work; triggers that were off on a partition alone; and a row that is loaded
in the moment between a statement's snapshot and its mirror, while the triggers stay off.

The trigger that looks for such a load is STABLE, and so was given the guard against rewrites. Plain SQL that had waited for a rewrite then got `40001`. `RewriteTest` caught it, and the trigger now names no table itself.
