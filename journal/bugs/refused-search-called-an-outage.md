# A search with too many buckets was repeated as if the index were down
Status: fixed. Row: M1. Checks: `client-search-refusal-repeated`

## Who found it
An independent tester (a model) of the clients.

## How it showed
The query ran again and again, and its caller never saw the reason.

## Cause
OpenSearch answers `too_many_buckets_exception` with 503, which we took for a node that is cut off.

## Fix
That reply is passed on, with the status 400 so that clients do not repeat it either.

## Test
`SearchBodyTest.tooManyBucketsAreTheQuerysFaultAndNoOutage`, which failed without the fix.

## Cost
The status differs from OpenSearch's own.

## What failed on the way
Nothing.
