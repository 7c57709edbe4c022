# A record's "today" was copied as the date of the copy

Status: fixed. Row: R4. Checks: `write-clock-word-in-data`

## Who found it

An independent tester (a model) of the write path.

## How it showed

A mapping cast a text field to `timestamptz`. The record with `today` passed verification with the date of the copy. The one with `now` differed for ever, and no repair helped.

## Cause

`plan` looks for clock words in the mapping's SQL, and nothing looked in the data.

## Fix

For a new table whose query could make a time, a record that contains such a word is tried (clock_words_in_records.sql). If the word, misspelt, fails as a date, it reaches a cast. If the true
record's rows then also differ between two zones that never share a date, or hold the transaction's own time, the record is a misfit. A note that says "do it today" passes, and so does a
mapping that takes the word out with `nullif`.

## Test

`ClockWordsInRecordsTest`, in a split and in a move. Both failed before the fix.

## Cost

Not measured: one regular expression over each record's text, for each such table, whenever its rows are computed during a migration.

## What failed on the way

The misspelling alone would have made a misfit of every record that a mapping guards with `nullif` or `CASE`, so the second test was added before it was built. A guarded word beside another cast
that depends on the zone is still taken for a misfit. A word that the mapping puts together from pieces of the data is not found.
