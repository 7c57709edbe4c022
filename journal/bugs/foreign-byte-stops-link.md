# One byte that is not UTF-8 stopped a whole link
Status: fixed but for keys. Row: H6. Checks: `user-move-foreign-byte` `links-foreign-byte-in-key`

## Who found it
An independent tester (a model), acting as a user with an old `SQL_ASCII` database.

## How it showed
Plain SQL wrote a Latin-1 value during a move. From then on every write of that link failed, of any record.

## Cause
The driver speaks UTF-8, and the server checks each text that it sends. A parcel is one text for all of its records, so each `take` failed.

## Fix
Both stores have the same encoding. Where that is not UTF8, a parcel's keys, records and steps now travel as their bytes, in base64, and so does `plan`'s sample.
The value moves as it is, in both directions. For an index, such a document is a misfit of its own.

A routed read of that record still fails, since JSON cannot hold it. 
Still open: such a byte in a text *key* stops the copy, with `invalid byte sequence` and `rollback --all` as the way on. `plan` may fail with those words first (`links-foreign-byte-in-key`). A key's slice is the hash of its UTF-8, and
the bounds of ranges travel as text. Escaping such keys where they become text was dropped on paper: a list's pages are merged by those same texts, so an error would become a wrong order.

## Test
`StrayRecordsTest.bytesThatAreNoUnicodeMoveAsTheyAre`, for `SQL_ASCII` and `WIN1252`, and `aDocumentWithSuchBytesIsAMisfit`.

## Cost
Parcels are a third larger in databases that are not UTF8. Not measured.

## What failed on the way
Making the record a misfit with no copy was dropped on paper: a restored old store would have been sent that as a delete.
