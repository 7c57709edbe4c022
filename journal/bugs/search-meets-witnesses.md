# Some searches through a router met the witnesses
Status: partly fixed. Row: new. Checks: `client-search-meets-witnesses`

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

**The two aggregations are open, so the check still fails.** No filter reaches the pass that fills empty buckets. Dropping the `missing` bucket from the reply would be wrong where a record
that the query does not match lacks the field, and a script cannot be guarded without rewriting it. A cure must keep tombstones and witnesses out of the index. That was not tried.

## Test
One more case each in `LiveOnlyTest` and `SearchBodyTest.soAreTheMistakesThatOpenSearchAnswersWith500`. Both failed without the fix.

## Cost
A body with `field_value_factor` is read once more. Not measured.

## What failed on the way
Nothing that was built.
