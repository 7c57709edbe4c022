# A write's reply lacked what a new table's trigger wrote to the root's row
Status: fixed. Row: new. Checks: `write-reply-misses-roll-up`

## Who found it
A tester (a model) of the fixes to ETags. It is older than those.

## How it showed
After a split's cutover, a plain `AFTER` trigger on a new table kept a total in the root's row. A batch's reply had the earlier total, as version 3.1. The stored record had the new one, as 3.2. Nothing was lost.

## Cause
A routed write stores the old layout, reads the record back for its reply, and only then mirrors it, which is when the new tables' triggers fire. By the code, the form for several records read the
version afterwards, so its reply gave the earlier record under the later version. A deferred trigger on a new table ran only at the commit, except in an atomic batch.

## Fix
Unless the tables are plain, both forms fire the deferred triggers after the mirror, and then read the record and its version again.
If those triggers have deleted the record, or brought a deleted one back, the write is refused as cancelled, as it is for a trigger on an old table.

## Test
`WholeStatementTest.aReplyShowsWhatANewTablesTriggerWrote` has a lone write, a group and a batch, with a plain and a deferred trigger. It failed before, as did `aRoutedWriteWhoseRecordANewTablesTriggerDeletesIsRefused`.

## Cost
In a split whose tables have triggers, domains, partitions or keys with actions, a routed write reads its record once more. Not measured. The refusal above is new; plain SQL may still make that write.

## What failed on the way
Reading again only when the mirror has left a note was dropped on paper: a deferred trigger leaves none until it is fired.
