# A pattern of fields met the tombstones' field
Status: fixed for new layouts. Check: `client-field-pattern-meets-tombstone-field`

## Who found it
An independent tester (a model).

## How it showed
A `multi_match` on `*ed` got 400, where a plain index answered.

## Cause
`switchback_deleted` was a boolean, which refuses any other value.

## Fix
It is text. The filters and the tombstones are the same for both types, so either release serves either layout. An earlier layout keeps its boolean until it is rebuilt.

## Test
Three cases of `LiveOnlyTest`.

## Cost
None measured.

## What failed on the way
A keyword was rejected on paper, since it refuses a `phrase_prefix`.
