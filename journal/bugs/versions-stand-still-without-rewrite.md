# ETags stood still when a record changed with no rewrite
Status: fixed, except during a migration. Row: new. Checks: `version-stands-still-after-renamed-label`

## Who found it
An independent tester (a model) of [the fix for rewrites](version-stood-still.md).

## How it showed
A renamed enum label, or `timestamp` to `timestamptz`, changed a record and not its ETag. So did a field that was added, dropped or renamed, a composite's member, and a further table's partition that came or went with rows.

## Cause
Only a rewrite of a column, or a `TRUNCATE`, raised the least epoch.

## Fix
The shard notes what else decides how records read (forms.sql), and a change to it asks for a fresh epoch in the same way.

- Fields and their types are compared when the functions are replaced, since that is when a record gets them. An epoch at the statement would have named both forms.
- Labels and members are followed through domains, arrays and composites. An added label changes nothing. The server plans no statement again for these, so each statement that shows a version compares them.
- A partition counts if it leaves a further table, or is attached with rows.

The fix for rewrites had a fault of its own. A migration's first step called the earlier `note_columns`, whose text by then named the new functions' view, so a rewrite since the last look was missed. It now reads the earlier views.

## Test
`RecordFormsTest`. Its ten changes failed before, and five that show in no record must leave the versions. `Rig.follow` now readmits a shard whose new functions ask for it.
`RewriteTest` swaps a partition under waiting calls, which now asks for an epoch too. It clears the note of the partitions, so that it still tries the guard against old snapshots.

## Cost
After such a statement all of the shard's ETags change, and routed requests and wrapped SQL wait for the controllers. That now includes `ADD COLUMN`, and dropping a further table's old partition.
On a dataset with an enum, a composite or partitions, each read and each conditional write has one more query. Each look has one more too. Neither was measured.
Under a light load on a busy machine, an added, a renamed and a dropped column and a renamed label failed no request for good. The slowest took 1.9 s, against 1.4 s with no change (one run).

## What failed on the way
A shard cannot give itself the epoch: a second change within one epoch would leave the untouched records' tags as they were. A retype with a rewrite first asked for two epochs, which `VersionsTest` caught.

Left as it was:
- During a migration a renamed label, an amended field or a detached partition changes no version. In a move both stores would have to take the epoch together.
- A table that is made, loaded and attached in one transaction is taken for a new, empty partition.
