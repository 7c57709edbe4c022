# A move's contract crashed PostgreSQL 18
Status: fixed before any release had it. Checks: none

## Who found it
A model, running the store's tests on PostgreSQL 18.6. The author of the fix to [the old store's stale reads](old-store-stale-at-contract.md) had added the query that day.

## How it showed
A backend of the old store died of a segmentation fault, so the server ended every session and went through recovery. 148 of 157 tests failed, since they share a server.
PostgreSQL 15 ran the same query well.

## Cause
A fault in PostgreSQL 18's removal of self-joins. The query that lists who may read the old tables joined `pg_class` to itself by `oid`, and then used one of its columns in
a lateral `UNION ALL`. This is enough to crash 18.6, and with `enable_self_join_elimination = off` it does not:

```sql
SELECT count(*) FROM (SELECT c.oid AS id FROM pg_class c) t JOIN pg_class c ON c.oid = t.id,
  LATERAL (SELECT c.relacl UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = c.oid) h(acl), aclexplode(h.acl) x
```

## Fix
`shut_out` in `move_readers.sql` joins the table's and the columns' rights into one array, with no `UNION ALL`. Other queries of ours have a lateral `UNION ALL`. Those that
the tests on 18 reach do not crash, and the rest were not tried there. The fault has not been reported to PostgreSQL.

## Test
`ManagedServerTest.aMoveGoesThereAndBack` on PostgreSQL 18, which `bin/test` runs. It crashed the server in each of three runs without the fix.

## Cost
None known.

## What failed on the way
The server's log named no statement, and the first test to fail was a bystander. A core dump gave the query. Fixes had been merged after tests on PostgreSQL 15 alone.
