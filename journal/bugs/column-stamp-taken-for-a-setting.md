# The server's own column stamp was taken for a user's setting
Status: fixed. Row: L1. Checks: `user-move-column-stamp` `user-amend-column-stamp` `operator-upgrade-false-schema-change`

## Who found it
It came from real work with the product on Debian's current PostgreSQL.

## How it showed
On PostgreSQL 15.20 a move from several shards, and any `amend` of a move, were refused. The demo and `bin/test` failed with it.

## Cause
That release keeps `pg_attver` in each column's `attoptions`. We copied all of `attoptions` as the user's tuning, into the facts that shards
must agree on, into a move's `CREATE` script and into a replaced table. The stamp differs from one shard to the next.

## Fix
Only `n_distinct` and `n_distinct_inherited` are a user's options, so those three places keep only them. Listing what is the user's, and not
what is the server's, also covers the next such stamp.

## Test
`TuningTest`, `AmendTest` and every test of a move from several shards, on 15.20. `TuningTest` compared all of `attoptions` between the
stores, and now leaves out `pg_attver`, which no two stores share. It still compares every other option.

## Cost
None.

## What failed on the way
The fix caused a bug, which an independent tester (a model) of the operator's tools found. An upgrade hands the agreed facts on to the new functions.
The stamp was among them, the new functions no longer read it, and so every running retype and move had `schema_changed`. The handover now leaves it out.
`AmendTest.theServersColumnStampThatEarlierFunctionsNotedIsNoChange` was seen to fail without that.
