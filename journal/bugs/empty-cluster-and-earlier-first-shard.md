# An empty search cluster is not filled if the first shard has gone back to before the index
Status: open. Row: none. Checks: `operator-empty-cluster-and-earlier-first-shard`

## Who found it
The tester of the operator's tools (a model), at 8ff4ad2c.

## How it showed
Searches still got 503 after 90 s, and `status` said that the index "was deleted while it was being attached". No answer was wrong.

## Cause
By the tester's reading, `Creation` takes the first shard's lack of the layout for an attachment that is under way.

## Fix
None was attempted: it was found after the last change of behaviour could be tested.

## Test
The check, which is expected to fail.
