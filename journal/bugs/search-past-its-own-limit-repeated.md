# A search that outlasted its own time limit was run again and again
Status: fixed.

## Who found it
An independent tester (a model).

## How it showed
A search with `cancel_after_time_interval` was run 23 times, and got 503.

## Cause
OpenSearch gives it the status of an outage. So it does for `timeout`, since we allow no partial results.

## Fix
Both get 400 with OpenSearch's reason, as a search with too many buckets does.

## Test
`SearchBodyTest.andSoIsASearchThatOutlastsItsOwnTimeLimit`, on a real server.

## Cost
None known.
