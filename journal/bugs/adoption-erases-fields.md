# Adopting an index erased the fields that `document` lacked
Status: fixed, by a refusal. Row: L16. Checks: `search-adoption-not-undone` `edge-adoption-erases-late-field`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
An index stored `title` and `curated_rank`, and `document` gave only `title`. After `start` and `rollback --all` the ranks were gone, and the
team's own writer, with versions from its clock, got 409. `plan` had named neither.

## Cause
Each document is written whole, at a version above any that the index has. Nothing compared what was stored with what would replace it.

## Fix
The scan that finds the highest version now reads each source too (`StoredFields`). A stored field that `document` has no column for refuses the
plan with `fields_not_kept`. The mappings would not do: with `dynamic: false` a field is stored and not mapped. Inner fields differ from record
to record, so they are compared only for sampled records. A note says that versions cannot go back, which OpenSearch has no call for.

The team's writer may go on after that scan, for days if the start is paused. So until the index serves, a courier reads each document that it is about to replace, for the copy, a live write or a repair.
If another wrote it, and it has an outer field that the new one lacks, it is left alone and its record is a misfit. That keeps the layout from serving, and `status` names the field.

Left: a late inner field, which cannot be told from a stale value, and a write between that read and ours. OpenSearch takes no condition beside an external version.

## Test
`ScratchIndexTrialTest.anAdoptionFindsTheStoredFieldsThatItsDocumentsLack`, on a real server, and `IndexRehearsalTest`. They use a result that did not exist
before, so they could not be run without the fix. The same holds for `ScratchIndexTrialTest.aFieldThatIsFirstWrittenAfterwardsIsFoundBeforeItsDocumentIsReplaced`
and `IndexCourierTest.untilAnAdoptedIndexServesADocumentThatWouldLoseAFieldIsSparedAndNamed`.

## Cost
`plan` and `start` of an adoption fetch every source, where they fetched only versions. Until the index serves, each bulk follows a read. Neither was measured.

## What failed on the way
Taking the fields from the sample's documents alone would refuse a plan whose `WHERE` leaves out the first 200 records, so the query's columns count too.
Halting the copy at such a document was written first. A live write would still have erased the field, and cannot be halted.
