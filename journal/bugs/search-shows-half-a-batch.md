# A search can show part of a batch
Status: open. Check: `client-search-shows-half-a-batch`

## Who found it
An independent tester (a model).

## How it showed
Batches kept a sum at 0, and searches beside them gave other sums.

## Cause
OpenSearch has no transaction. Each shard takes its part of a bulk and refreshes by itself, and a search opens each shard at another moment.

## Fix
None. These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| Send a transaction in one bulk, to one shard | A refresh can fall inside a bulk, and an adopted index has its routing. |
| Run a search again if a batch overlapped it | It would never end beside steady batches. |
| Stop the couriers, drain one snapshot, refresh, and search a point in time | It is exact only if no late bulk lands, from any agent. That takes a change of doors for each search, and writes that wait would wait for searches. |

## Test
The check.

## Cost
None.

## What failed on the way
Nothing was built.
