# A dropped column's values came back in a later one of its name
Status: fixed. Found by [an independent tester](../trying-the-fixes-for-losses.md) (a model).

## How it showed
After cutover a column was added, written and dropped. After a rollback the old store gained one of that name, and `amend` filled it with the dropped values.
The same happened the other way round, and with no `amend` on a restored disk where the column had been dropped and added again.

## Cause
The mirror [keeps an added column's values](added-column-has-one-copy.md) by its name, and hears of no `DROP COLUMN`.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Forget what is kept at each handoff | After a rollback those are the only second copy. |
| Take them up only if the other store has a column of that name | It may be a namesake too. And a store that lost the column to a restore should get its values. |
| Have `amend`'s inspection delete them | An inspection changes nothing, and a restore would bring them back. |
| Give each value its origin: the shard, the table's oid and the column's number | Taken. The server keeps a dropped column's number for good, so a drop is told from a restore. |

A store leaves out returned values whose origin it has dropped. An amendment lists every shard's dropped columns, for the store that takes values up.

## Dumps
A dump's catalog forgets dropped columns, so after its restore the column counted as lost to that. Each look now notes their origins in a table, which the dump has.
That costs a scan of the tables' columns in each look. `AddedValuesTest.norAfterADumpWhichForgetsTheDrop` failed without it.

A column that was dropped after the restore had another origin by then, so nothing tied the drop to the kept values. Each look now also notes the origins of the added columns that are there, by name.
A drop counts for all that were noted under its name. `AddedValuesTest.norIfTheDropComesAfterADumpsRestore` shows it.

That left a dump from before the look that follows the `ADD`, and a column that is dropped and added again before the first look at the restored store. No look can close those, so the burden of proof was turned round.
The store notes each table's number from the start, and so knows which values come from before a dump. Once such a table has dropped any column, they reach only the columns that it was seen to have before that drop, or that precede it.
The others are saved in `repairs`, and at a readmit keep the link closed. `AddedValuesTest.norIfNoLookSawTheColumnBeforeTheDump` and the test after it show both cases.

## Test
`AddedValuesTest.aDroppedColumnsValuesReachNoNamesakeAtAmend` and the one after it. All five cases failed before.
