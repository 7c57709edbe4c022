# After cutover, SERIALIZABLE writers with no row in common failed each other
Status: fixed for two that update row by row; open for the rest

## Who found it
The project's own documents.

## How it showed
Two overlapping transactions that each updated their own row twice: one got `40001` at its commit, each time.

## Cause
Each read of ours in the client's transaction takes a predicate lock on an index's page, and all writers insert into the same few pages. There are four such reads:

| Read | When |
|---|---|
| The transaction's last step, in case `RESET ALL` has wiped its count | At its first write |
| The keys of a step | After a statement that wrote several rows |
| The rows themselves, by their key | After each statement. An update had that lock anyway, and an insert did not. |
| The steps and the versions | At the seal |

## Fix
The first read is skipped while the server has counted a single insert into the steps, since that is the row of the key. The last only orders a transaction before later ones, so it takes three that overlap to fail one.

The other two stay. PostgreSQL takes no predicate lock for a transaction's own row by its `ctid`, but a transition table has no `ctid`, and a record may come from a query. Temporary tables take none either, and cannot be prepared.

## Test
`SealTest.serializableUpdatesOfOtherRowsDoNotConflict`. `serializableInsertsDoNotConflict` is expected to fail.

## Cost
None known.
