# A search answered with no evidence that the index had every write
Status: fixed. Row: R2. Checks: `admitted-plain-sql-not-searched` `search-backlog-skips-record` `search-cascade-not-awaited`
`promise-search-half-built-layout` `search-silent-shard-forgotten` `admitted-restored-shard-searched`

## Who found it
The project's own documents admitted the first and the last. Independent testers (models) of search indexes and of the promises found the others.

## How it showed
A search gave 200 without a client's own commit, without a record that a trigger or a cascade had changed, or with part of a layout's records.
While a shard was down or turned the agents away, it showed what that shard had lost or rewritten.

## Cause
A search trusted that every writer had waited for the index. Plain SQL cannot, a cascade's writer knows only its own dataset, and during a backlog a writer
waits only for its own keys. A silent shard counted as it last did, in one agent's memory, which began as "unchanged".

## Fix
The reader asks. Each refresh that searches share first drains every shard's outbox (`Refreshes.refreshNow`), as a switch's did. A search also
needs each shard's own word, given after it arrived, that nothing changed with no write. A layout that does not serve needs its copy to have ended.
Otherwise the reply is 503. `consistency=eventual` asks for none of this.

spec/search.pml has `PLAIN_SQL`. Its row `search-plain-sql` holds, and `search-no-search-drain` misses a write.

A write whose trigger or cascade changes a further record can still be acknowledged before the index has that record. Only a search that goes past
the routers can tell.

## Test
In `SearchesTest`: `whatHasCommittedIsSentBeforeTheRefreshThatASearchCountsOn`, `whileAShardIsSilentOnlyAnEventualSearchIsAnswered` and
`aLayoutAnswersByNameOnlyOnceItIsCopied`. All failed without the fix.

`SearchRaceIT.aLateCopyLeavesADeletedDocumentDeletedAndAChangedOneChanged` searched a layout whose copy it was holding up. It now asks OpenSearch itself,
before the held bulk lands and just after, and a router once the copy has been verified. A first rewrite asked only after the verification, and a
review found that weaker: a catch-up could have mended the document by then.

## Cost
Searches stop while any shard is down, where only the first one stopped them, and during a backlog of over 7 s. Each refresh, at most 20 a second,
reads each shard's outbox, and sends again what another agent has sent and not yet cleared. Not measured.

## What failed on the way
Noting "shard n is behind" beside the search fence would have kept searches going while a shard is down. It was dropped on paper: a shard that falls
silent just after a plain commit, or comes back restored and turns the agents away, has told nobody.
