# A swap lost an unfinished unique index, and a partitioned table's replica identity
Status: fixed. Row: F10. Checks: `public-unfinished-unique-index-dropped`, `public-partitioning-loses-subscribers-deletes`

## Who found it
An independent tester (a model), by comparing with what plain PostgreSQL does.

## How it showed
A `CREATE UNIQUE INDEX CONCURRENTLY` had been cancelled in its last wait. The index refused duplicates, but after a retype it was gone, and no step had named it.

A published table with `REPLICA IDENTITY USING INDEX` was partitioned. Its subscriber went on with no error, and kept 10 of 10 deleted rows.

## Cause
The draft and the comparison of the two tables took an index that is not valid for one that does nothing. And the identity was set on the partitioned table alone, while each partition logs its own, which was its primary key.

## Fix
`TableSwapCheck` names a unique index that is ready but not valid, at `plan`, at cutover's gate and under the lock of each swap, a rollback's too. The operator finishes it or drops it. The list of the rules that a migration ends has it too.

Each swap gives the partitions their own part of the identity's index. `plan` says that a partition which is added later needs the same, as it does with no migration.

## Options
To build the unfinished index on the new table would make a rule of what its owner may have cancelled on purpose, and old duplicates would become misfits. `REPLICA IDENTITY FULL` on the partitions would do for the subscriber, but logs whole rows.

## Cost
Such an index holds a swap up until one statement has been run. The leftover of a cancelled `REINDEX` does not, since it has a valid twin.

## Test
`SwappedIndexesTest`, which fails without the fix.
