# A mistake in a query, which OpenSearch answers with 500, was called an outage
Status: fixed. Row: none. Checks: `client-search-mistake-called-outage`

## Who found it
An independent tester (a model).

## How it showed
An aggregation that was ordered by a missing one was repeated for 5 s, and got 503 without the reason.

## Cause
Only a 400 counted as the client's fault.

## Fix
A 500 whose causes are all of kinds that a query brings about gets OpenSearch's reply with 400. Any other cause, on any shard, keeps it an outage.

## Test
`SearchBodyTest.soAreTheMistakesThatOpenSearchAnswersWith500`, with an order, a `buckets_path`, a collapse on a list and a `span_term`. It failed without the fix.

## Cost
None.

## What failed on the way
Left: the kinds are a list, so a mistake of another kind is still a 503. `illegal_state_exception` counts only by its words, since a sick node throws it too.
