# Some searches through a router met the witnesses
Status: fixed, in part by a refusal. Row: new. Checks: `client-search-meets-witnesses`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With no fault and no delete, three searches differed from a plain index's. `field_value_factor` with `min_score` in a `should` got 503. With `min_doc_count: 0`,
a scripted `terms` aggregation got 400, and one with `missing` got an empty bucket that no record has. Release 06b7e546 does the same.

## Cause
Witnesses are tombstones, and lack every field. Lucene may score a document before it tests the alias's filter, and `LiveOnly` [guarded only scripts](script-runs-on-tombstones.md).
OpenSearch's "Missing value for field" came with 500, and was taken for an outage. Empty buckets are filled from all of a shard's documents, whatever the query and the filter.

## Fix
`field_value_factor` is guarded as a script is. If a record really lacks the field, the client gets OpenSearch's error with 400.

No filter reaches the pass that fills empty buckets, so `EmptyBuckets` rewrites such a `terms` aggregation:

- An inline Painless script first returns null for a tombstone. For that our field has `fielddata`. An earlier layout's scripts run as they are.
- A `missing` that is a whole number is left out if the index has no nested field, and every record has a number in the field, both before and after the search. Dropping the bucket from the reply would not do, since it can push another out of `size`.

Still open: `multi_terms`, any other `missing`, an earlier layout's scripts, a stored script, another language, a script with `missing`, and one that declares a function, before which Painless takes no statement. A full cure must keep tombstones out of the index.
A record that lacks the field, and both comes and goes during one search, is left out of the buckets.

## Test
One more case each in `LiveOnlyTest` and `SearchBodyTest.soAreTheMistakesThatOpenSearchAnswersWith500`. Both failed without the fix. So did three cases of `LiveOnlyTest.andWithEmptyBuckets`.
`aScriptWithAFunctionMeetsNoTombstoneEither` is an expected failure.

## Cost
A body with `field_value_factor` is read once more. A `terms` with `missing` and `min_doc_count: 0` takes one or two more searches. Neither was measured.

## What failed on the way
`missing` was at first left out for keywords too. The test's plain index showed that those always have that bucket, even if no document lacks the field.

A tester of fixes (a model) then found two regressions. The guard failed in any earlier layout, whose boolean was wrongly taken to have doc values (`brk-earlier-index-refuses-script`). And a count of records said
nothing of nested documents, so with `include_in_root` their bucket was lost (`brk-nested-missing-bucket-lost`). The same tester saw that `missing: 0.5` changes the keys, and `"N/A"` is refused.
Such a search now reads the mappings first. Three more tests of `LiveOnlyTest` failed before that.

## In 0.7: the rest is refused (A35)
`EmptyBuckets` now lists the forms that come out as in a plain index, and any other gets 400. That takes in fields that tombstones have, such as `_id`, derived fields, and a key that is spelled with an escape.
Nested documents are now counted by the probe, so a nested field that no document has no longer leaves the false bucket. Tests: `aFormThatWouldMeetTombstonesIsRefused`, `severalTermsAreExactIfOneHasNoDefault`, `aNestedFieldThatNoDocumentHasChangesNothing`.
