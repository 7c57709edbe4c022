# Searches missed what DDL changed in a move's new store
Status: fixed. Check: `index-authority-change-not-searched`

## Who found it
An independent tester (a model).

## How it showed
After cutover an enum's value was renamed in the new store. Reads gave the new value, and later searches the old one, until `amend`. The rows of an attached partition were missing for 4 s.

## Cause
Each search asks the shards that feed the index whether their records have changed with no write. Until contract those are the old store's, so nobody asked the authority.

## Fix
A search also asks each new shard that serves whether it reads as its mirror does: its labels and members stand, it has the agreed partitions and no other with rows, and it owes no partition's rows.
If not, the search waits, and gets 503 after 10 s.

## Test
`SearchMoveIT.noSearchMissesWhatChangesInTheNewStoreWithNoWrite`.

## Cost
One more shared query for each new shard, before those to the old ones. Not measured. Searches must outlast the new store, so a shard that is silent for 5 s counts as it last did,
and a change in just that time can be missed. The first searches after its loss wait that long. A load there with our triggers off is not noticed.

## What failed on the way
The test failed three times, because `amend` agrees on a partition a second before it owes its rows. Only a trace of the query on a live fleet showed that. The first two guesses were a starved machine,
and a search that was content with a refresh from before the answer. Both could happen, so the longer wait and the later refresh stay.

A feed's own fingerprint on each new shard would also need something to say when the old store has the same change. The agreed definitions are that already.

## In 0.7: silence is no answer (A22)
A silent new shard counted as it last did, so a change in just that time was missed. A search now needs its word, as it needs each old shard's, and only an eventual one does without.
So searches stop while the new store is down, as reads by key do, until `rollback --detach`. Test: `SearchesTest.soItIsWhileAMovesNewStoreIsSilent`.
