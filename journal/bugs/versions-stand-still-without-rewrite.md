# ETags stood still when a record changed with no rewrite
Status: fixed. Row: new. Checks: `version-stands-still-after-renamed-label` `ddl-add-column-needs-controllers` `ddl-attach-waits-for-open-writer`

## Who found it
An independent tester (a model) of [the fix for rewrites](version-stood-still.md).

## How it showed
A renamed enum label, or `timestamp` to `timestamptz`, changed a record and not its ETag. So did a field that was added, dropped or renamed, a composite's member, and a further table's partition that came or went with rows.

## Cause
Only a rewrite of a column, or a `TRUNCATE`, raised the least epoch.

## Fix
The shard notes what else decides how records read (forms.sql), and after a change it owes them a fresh epoch. The agent asks for that once the controllers answer and it
gets the tables' lock against writers (`OwedEpoch`), so the readmit has nobody to wait for.

- Fields and their types are compared when the functions are replaced, since that is when a record gets them. An epoch at the statement would have named both forms.
- Labels and members are followed through domains, arrays and composites. An added label changes nothing.
- A partition counts if it leaves a further table, or is attached with rows.

The fix for rewrites had a fault of its own. A migration's first step called the earlier `note_columns`, whose text by then named the new functions' view, so a rewrite since the last look was missed. It now reads the earlier views.

## Test
`RecordFormsTest`. Its ten changes failed before, and five that show in no record must leave the versions. Four more go on serving with no controller, and beside an open writer. `Rig.follow` now readmits a shard whose new functions ask for it.

`AmendIT.definitionsOutlastVerifyAFreshCopyAndContract` added columns just before its checked load, whose checker then rightly saw versions that no write had made. Waiting for the new versions was not enough:
the shards got different epochs, and a move's start raises each to the highest, which changes the others' ETags once more. The test now adds its columns before the adoption.

## Cost
After such a statement all of the shard's ETags change, and routed requests and wrapped SQL wait for one readmit. That includes `ADD COLUMN`, and dropping a further table's old partition.
Each look has three more queries. Not measured.

## What failed on the way
The first fix closed the shard at the statement, as after a rewrite, so that no stale tag ever matched. An independent tester (a model) showed two outages that the release did not have. With the controllers down,
`ADD COLUMN` stopped all routed requests. And an `ATTACH PARTITION`, which waits for no writer, stopped them for as long as one transaction stayed open. Routine statements must not do that, so the shard now serves until it can ask.

A shard cannot give itself the epoch: a second change within one epoch would leave the untouched records' tags as they were. A retype with a rewrite first asked for two epochs, which `VersionsTest` caught.

What is left:
- Until the agent asks, the earlier tags still match. That is about a second, or as long as the controllers are down or a writer stays open.
- During a migration a renamed label, an amended field or a detached partition changes no version. In a move both stores would have to take the epoch together.

A table that was made or renamed in the transaction that attached it was [taken for a new, empty partition](loaded-partition-taken-for-new.md).

## Later: no tag matches meanwhile, and a migration gets its epoch
Check: `loss-etag-stands-still`. A request with a tag now asks `tags_stand()` first. While an epoch is owed a write's tag matches nothing, and a read is answered with a version that no tag can spell, and so with no `ETag`.
The first idea for that version was `0.0`, but an unwritten record has it. A conditional read costs one more round trip, which was not measured. Other requests ask nothing.

A split now watches its types and fields as a lone layout does, and gets its epoch by a readmit. In a move both stores must show the same versions, so `amend` brings the epoch.

| Option for a move | Verdict |
|---|---|
| Write every record again | As long as the copy, for each added column. |
| A readmit | Links are readmitted at different epochs, and a store has one least epoch. |
| Raise every fence with the amendment | Built first. A raise closes the link, which then sends all the values that it owes at once; three cases of `AmendTest` failed. |
| Give out an epoch that no fence takes | Taken. A move's counters never start again, so no version repeats. |

So in a move the shown epoch can be ahead of the stored one. A write's reply shows it too, and its own parcel carries the stored one: the mirror would have declined each.
`StaleTagsTest` covers one layout, a split and a move. After an enum's value is renamed in a move, each `If-Match` gets 412 until `amend`.

## Later: that 412 was a wrong answer
The independent check got 52 of them in two amendments of a split, each for a tag that reads gave both before and after. They lasted 1.6 s with no fault, and 13 s while the controllers had no majority.
Reading again, as a 412 asks, gave the same tag. Our own checker excused every 412 for an earlier tag from the DDL on, so torture had not seen it.

A write that names the version which the record still shows now gets 503 from the store. The router retries that, so the client gets its 412 once the new version exists, or 503 after 5 s.
Any other tag gets 412 at once. Letting the write through would bring the lost update back, and an exception would fail the other writes of its group.
