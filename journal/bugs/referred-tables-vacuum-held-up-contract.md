# Contract waited for autovacuum on a table that stays
Status: fixed

## Who found it
The fifth run [at full size](../where-the-time-goes.md), whose extraction took 60 s to contract. That run did not log the lock's holder, so that this was its cause is an inference. In the sixth, autovacuum did hold that table on some shards.

## How it showed
`status` told of a step that met its lock timeout again and again, and named nobody.

## Cause
Dropping a foreign key locks the table that it refers to. Autovacuum gives way only to a session that has waited for `deadlock_timeout`, and our strong locks wait less.
The weak lock, which waits long enough, was taken only on the dataset's own tables.

## Fix
`DropTarget` first takes the weak lock on each table that a dropped key refers to, if our role may lock it.

## Test
`VacuumOfReferredTest`. Without the fix a move had not ended after two minutes, with the same words in its status.

## Cost
One query at contract. A move's old tables are locked by then, so a write that checks the key may wait that second too. `status` still does not name a transaction that holds only such a table.
