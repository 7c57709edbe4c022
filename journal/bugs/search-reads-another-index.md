# A search could read any index of the cluster
Status: fixed. Row: S5. Checks: `guard-search-reads-other-index`

## Who found it
An independent tester (a model) of the guards.

## How it showed
A `terms` lookup with `profile` showed an application a value from an index that is no dataset's.

## Cause
We chose the index in the path, and passed the body on unread.

## Fix
`SearchBody` refuses OpenSearch's four lookups. It decodes a `wrapper`, which client libraries send for ordinary queries, and looks inside. It reads the same bytes as OpenSearch, so a byte order mark hides nothing. A plugin's own query is beyond it, and the manual still asks for a user with narrow rights.

## Test
`SearchBodyTest.noQueryReadsAnotherIndex` failed without the fix. `fieldsMayBeNamedLikeTheWordsOfALookup` guards against refusing too much.

## Cost
A new refusal, also for a lookup in the dataset's own index.

## What failed on the way
Nothing.
