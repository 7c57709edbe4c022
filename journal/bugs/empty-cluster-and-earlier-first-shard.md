# An empty search cluster is not filled if the first shard has gone back to before the index
Status: fixed. Row: none. Checks: `operator-empty-cluster-and-earlier-first-shard`

## Who found it
The tester of the operator's tools (a model), at 8ff4ad2c.

## How it showed
Searches still got 503 after 90 s, and `status` said that the index "was deleted while it was being attached". No answer was wrong.

## Cause
The watch makes a lost index again, but runs only once the first shard has the layout. That shard could not attach it, since it may not make an index that another shard has fed.

Reading showed a second fault behind that one. A first shard with no trust on record trusted whatever it found, so an old disk would have answered without the other shards' later writes.

## Fix
A witness that another shard has kept shows that the layout is not new. The attachment then makes a lost index again, and the watch judges the disk by that witness before it trusts it.

## Test
`IndexOutageTest.anEmptyIndexIsTrustedOnlyIfNoShardHasKeptAWitness` covers the second fault. The first has only the check's one run, which passed.

## Cost
A new layout is first trusted only once every shard answers, which its verification needs anyway.
