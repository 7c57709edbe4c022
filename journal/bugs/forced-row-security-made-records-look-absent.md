# Row security that was forced later made records look absent

Status: fixed. Row: L14. Checks: `guard-forced-row-security-loses-writes`

## Who found it

An independent tester (a model) of rights and guards.

## How it showed

After a move's cutover, the owner forced row security on the new store's table, with a policy by tenant. A GET of a record that existed gave 404. A wrapped
UPDATE was acknowledged, reached the old store as a delete, and the record was gone after the rollback.

## Cause

`adopt` and `plan` refuse such a table, and a later change blocks cutover and contract. But nothing stopped the functions that read records, and a
record that cannot be read is, for a mirror, one that was deleted.

## Fix

Every query for a record or a root row has the condition `sees_all_rows(tables)` (row_security.sql). It raises `SB503`, with the policy to create, under the very test
that `plan` uses. It is IMMUTABLE, so it runs only when the query is planned, which is when the server puts the policies into the query. That covers routed
requests with no migration, the mirror within one store, a move's parcels, the copy, verification and the collection of tombstones.

## Test

`ForcedRowSecurityTest`. Before the fix, routed requests and both copies went on as if the table were empty, and the write was acknowledged in a split and in a
move. The move's case then waited two minutes for a confirmation that rightly never came, so it now asks the function that reads a parcel's records.

## Cost

Nothing for each call. While the rows are hidden, routed requests get 503, a move's writes and its rollback wait, and in a split the application's own SQL writes fail.

## What failed on the way

`row_security = off` was not used, since it also fails the supported `USING (true)` policy. A transaction above READ COMMITTED reads the policies as of its
snapshot, so one that began before the permissive policy was dropped can still miss rows.
