# One scenario's leftovers failed another
Status: fixed. Row: T1.

## Who found it
CI, in a fresh clone of 6dc507c2.

## How it showed
`WholeDatabaseIT` was refused for large objects that it had not made, in some orders of the tests.

## Cause
By reading: `LikeTheDriverIT` leaves large objects, and two scenarios leave schemas, in a cluster that `ClusterPool` lends again. `Cluster.empty` dropped only `public` and the kept rows.

## Fix
It drops every schema but PostgreSQL's and ours, and every large object. A search of the scenarios for what else outlasts a database found one role with a name of its own, and settings that they reset.

## Test
None of its own. The failing order was not run again.

## Cost
None.
