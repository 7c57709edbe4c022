# A session read another dataset's detached or unfinished copy
Status: fixed, by a refusal

## Who found it
An independent tester (a model). Two datasets moved to one store. A session followed the first one's cutover, and read 1000 in the second's table where it had written 2000.

## Cause
The port asked only the session's own dataset whether the store was open. Triggers fence writes, but nothing fences a read.

## Fix
While the routes show another dataset moving to a session's database, each request ends by asking which of those tables the transaction has locked. Their store must have all of their authority, and their old store must vouch, as for the session's own reads.
Otherwise the results are taken back, and the client gets `SB421`. That costs such sessions a round trip for each request, and others nothing.

At first a lock alone counted. A tester found that this refused `ANALYZE`, `pg_views` and `pg_dump -s`, so the table had to have been scanned too. That missed a savepoint that was rolled back, which frees its locks, and a read by `ctid`, which counts no scan.
Now a scan counts by itself, and so does a block that was fetched under a reader's lock. The server's counts can run on for a second after a transaction that failed, or a `REINDEX` outside a block. So the session's next one can be refused once.

A gate on `cutover` would miss a later detach. To serve a copy that is in step was considered: the new store cannot tell that it is, after a detach or a suspension, and a misfit reads as absent. So it is refused, as it is to a session that names it.

**Left open [until 0.7](../running-it-once.md#neighbours):** a read by parallel workers alone is not seen. A result of over 32 kB is sent in part before the error. Two stores that spell one host differently are not seen to be one.
In an old store, another dataset's session does not wait for this one's writes to settle.

## Test
`OtherCopiesTest` for the port, and `MergingMoveTest.anotherDatasetsSessionReadsTheNewStoreOnlyWhileItServes` for the store.
