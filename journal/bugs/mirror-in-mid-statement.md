# The mirror ran in the middle of a statement, and undid the rest of it
Status: fixed. Row: L5. Checks: `write-upsert-undone` `write-with-in-a-trigger` `write-trigger-writes-new-table` `write-one-line-wipes-all`
`write-nested-cascade` `write-valid-at-commit`

## Who found it
An independent tester (a model) of writes in one database. Torture had missed all six, because its tables have no triggers or cascades.

## How it showed
After a split's cutover:

| Statement | Result |
|---|---|
| An upsert or `MERGE` into a new table whose statement trigger touches the root | Committed, and its row was in neither layout |
| `WITH` that writes a root and its new rows, run by a view's trigger | The same |
| A write to an old-only column, by SQL or a PUT, whose trigger adds a row to a new table | Acknowledged, and the column's value was in neither layout |
| `WITH` that deletes one kept line and its new rows | The new rows of the record's other lines went too, from both layouts |
| A delete or a change of key that cascades through two levels | Refused as a misfit |
| A child before its parent under a deferred key, a swap under `SET CONSTRAINTS`, a shift of 1,200 unique values | Refused as a misfit |

Two relatives turned up in reading the code, and a test showed each. In an insert of several roots, one filled row made the old-only values
that the others gave count as filled. And a root that one statement deleted and inserted again lost the new rows that the statement gave it.

## Cause
Each AFTER trigger mirrored at once, and guessed the direction from two flags. The statement's other triggers and cascades were still to come, so
the mirror overwrote their rows, or judged half a record. The first design had rejected a count of open statements, since one that
never reached zero would lose a write in silence.

## Fix
`pending.sql`. A BEFORE STATEMENT trigger adds an entry to a setting, and the AFTER trigger takes it out. Our own storing has an entry too. While
there are others, a trigger raises the versions and notes its keys with their side. The last one mirrors each record in the direction that its notes give,
and goes round again for what the user's triggers write meanwhile. A statement that is alone is mirrored directly, as before.

- A deferred trigger on the notes mirrors whatever is left at commit. That answers the first design's objection: a wrong count only delays.
- Only a record whose old-only side and new tables were both written is refused: `0A000`, or 422 through a router. Which of the two should win cannot be
  told. Different records of one statement may now go different ways.
- A foreign key's action on a new table gives way to the old side, since both layouts often have the same key to an outside table.
- A kept row's release does nothing if no new row refers to it any more.
- Where the old tables have a deferrable rule, a record that fails with class 23 waits for the commit. There the new tables' deferrable rules are
  deferred around all such records. A write to its new tables in between is refused, since they are stale.

## Test
`TwinTest` runs seeded random statements on tables with cascades, triggers, a partition, a domain and deferrable rules, a third of them from inside a
trigger, at five steps of a split and of a retype. After each, the outcome and the rows must equal an untouched twin's. All three seeds of the split failed before the
fix; the retype's schema was finished after it. Seventeen further seeds passed once. `WholeStatementTest` has the refusals, the commit and the lost setting: 9 of its first 13 cases failed before.

`LadderTest`'s case `column-of-kept-child` expected a refusal of one statement that wrote two different records. It now expects that to work, and
the refusal of the same statement on one record.

## Cost
Not measured against the release. Five statements on `TwinTest`'s schema, whose row trigger writes for each row, took 5 to 15 times as long for 10,000 records
as for 1,000 (one run, on a busy machine). Each plain statement in a split runs one more trigger function. One that ends in several triggers, such as an upsert or a cascade, also
writes and deletes a row for each 500 keys. A routed write to tables with triggers of the user's compares its record once more after cutover, to learn its side.
On tables with a deferrable rule, a misfit of class 23 is reported at commit and not by its statement.

Still so: a write to the new tables is mirrored back when its statement ends, 500 records at a time, whatever is deferred.

## What failed on the way
These were dropped at the design, before any was built.
- A plain number does not say whether a statement named a table or a foreign key wrote it. And PostgreSQL fires a BEFORE trigger only once for a table
  that a statement and its own cascade both write, so one that we skip while storing leaves an AFTER trigger unpaired. Entries name the table, the event and the depth.
- Notes found through an index on the transaction would give SERIALIZABLE writers predicate locks on one page. They are chained by `ctid` instead.
- Raising the versions only with the mirror would have raised a routed write's further records outside any trigger. A search index takes such a version for the write's own.
- Trying the waiting records again after each statement is quadratic in a transaction that loads children first.

An independent tester (a model) found two faults in the fix, and both are mended.
- `write-trigger-reads-stale-layout`: a trigger that wrote one layout and then read the other did not see its own write, and committed a total of 1 for 11. A nested write to
  one side is now also mirrored at once, and its note stays, so a clash with the rest of the statement is still refused. That mirrors such records twice. `WholeStatementTest` has it.
  The other layout is still stale inside the statement after a write to shared columns or by a foreign key's action, for a half-written record, where the other layout's triggers
  would write in answer, and in a trigger that the mirror itself sets off.
  Mirroring the first two ahead was considered again, and not built. A cascade's rows reach our statement trigger only after the user's row triggers, which is where they are read. And a write to shared
  columns has no side: mirroring it forward would overwrite new rows that the statement has written and not yet noted, with no clash to refuse it. That would trade a stale read for a lost write.
- `write-subscription-stops-at-deferred-trigger`: from PostgreSQL 16 on, a subscription's worker may not defer a trigger, and stopped at its first note. It now queues none
  and postpones nothing. Only that check shows it; the project has no test of its own for it.
