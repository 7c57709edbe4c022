# After an amendment, a partitioned table's foreign key barred cutover
Status: fixed. Found by an independent tester (a model), in `store-partitioned-key-bars-cutover`.

## How it showed
A group gained a table after a rollback. Each later cutover failed with `constraint "p_t_fkey" for relation "p" already exists`.

## Cause
The added table's part of the design lists the partitioned tables' keys again, and `late_keys` took both.

## Fix
`late_keys` keeps each key once.

## Test
`LateKeysTest.aPartitionedTableGetsItsKeyOnceAfterAnAmendment`, which goes on through contract. It timed out without the fix. There is no cost.
