# ETags stood still after TRUNCATE or a rewriting ALTER TABLE
Status: fixed. Row: R5. Checks: `write-version-stands-still` `version-vacuum-full-needs-controllers`

## Who found it
An independent tester (a model) of writes.

## How it showed
After `ALTER total TYPE bigint USING total * 100`, or `TRUNCATE lines`, `If-None-Match` with the earlier tag got 304. A PUT of the earlier record with `If-Match` won.

## Cause
Versions are raised by triggers that see rows, and neither statement shows any.

## Fix
A shard keeps a least epoch, and shows no version below it (least_epoch.sql). A trigger notes a `TRUNCATE`. A rewrite is told by a column and its table's files changing
together, which neither `VACUUM FULL` nor `SET NOT NULL` does, or by a column that has another place. Either way the shard asks to be readmitted, and takes that epoch. Until then no
statement that shows a version can be planned, so nothing rests on how soon an agent looks. A move's design carries the highest least epoch to both stores.

## Test
Three tests in `VersionsTest`. The six cases of the first failed before. The other two guard against over-reach, and the move. `Rig.follow` now readmits a shard that asks for it.

## Cost
After such a statement, routed requests and wrapped SQL wait for the controllers, as after a restart. Every ETag of the shard changes, also after a retype that keeps each value.
So it does at the first `VACUUM FULL` after a column was added with a default that has since been dropped.
One more catalog query in each look. Not measured. The design of a move has a new optional field, and keeps its format.

## What failed on the way
Raising each record's version would outlast the statement. Adding a constant to every counter needs no controller, but agents hand a reply's version to indexes and to a move's
other store, which compare it with the stored one.

A tester of the fix found that the first `VACUUM FULL` after any `ADD COLUMN ... DEFAULT` was taken for a rewrite, and so needed the controllers. It alters the column's catalog row, as a retype
to the same type does. Only a retype makes the default anew, which tells them apart while there is one (`theFirstRewriteAfterAColumnCameWithADefault...`).

Changes that need no rewrite [came later](versions-stand-still-without-rewrite.md).
