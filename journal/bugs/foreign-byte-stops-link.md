# One byte that is not UTF-8 stopped a whole link
Status: partly fixed. Row: H6. Checks: `user-move-foreign-byte` `links-foreign-byte-in-key`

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

Such a byte in a text *key* stopped the copy, or failed `plan` with `invalid byte sequence`. A key's slice is the hash of its UTF-8, and the bounds of ranges travel as text.
`plan` now reads the keys, where the encoding has such bytes, and refuses with `key_not_unicode`, the column and one such key.

Still open: on an adopted table, plain SQL fails on a record with such a byte in its placement column, since the hash is taken in the trigger. One that is written to another key column
during a move is not refused, and by reading stops it. `rollback --all` is the way on.

## Test
`StrayRecordsTest.bytesThatAreNoUnicodeMoveAsTheyAre`, for `SQL_ASCII` and `WIN1252`, `aDocumentWithSuchBytesIsAMisfit` and `aPlanNamesAKeyWithSuchBytes`.

## Cost
Parcels are a third larger in databases that are not UTF8. A new refusal, for which `plan` scans the root table in an encoding such as `SQL_ASCII`. Not measured.

## What failed on the way
Making the record a misfit with no copy was dropped on paper: a restored old store would have been sent that as a delete.
Escaping such keys where they become text was dropped on paper too: a list's pages are merged by those same texts, so an error would become a wrong order.

## Keys that SQL writes
In `SQL_ASCII` the hash is now taken of the bytes as they are, which changes no valid key's slice. So an adopted table takes any key. While a move mirrors, SQL gets `22021` for one that is no Unicode text.
Test: `StrayRecordsTest.sqlWritesSuchAKeyOnAnAdoptedTableAndNoneStopsAMove`.

Left, by reading: such a key under an index or while the old store serves alone, and a placement key with one of the few bytes that `WIN1252` and its like leave undefined.
