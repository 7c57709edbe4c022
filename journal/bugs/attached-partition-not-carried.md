# Rows that came with an attached partition had one copy, and were erased
Status: fixed. Rows: L7, L8. Checks: `write-attached-partition` `dba-rollback-loses-attached-partition` `move-next-partition` `write-enabled-triggers-erase-load` `write-load-with-new-partition-erased`

## Who found it
Independent testers (models) of writes, of moves and of a DBA's work.

## How it showed
After a split's cutover, a loaded table was attached to the old one. A read gave its records without their history, an insert into the new table erased that
history from the old one, and the `repair` that `status` advised erased the rest. In a move, a partition attached in the new store showed in reads, and
`rollback --all` dropped its 20 rows. Even an empty partition, added by a monthly job, refused every write until someone ran `amend`.

## Cause
`ATTACH PARTITION` fires no trigger. The agent noticed the partition, gave it our triggers and voided the verdict, but treated the authority as right.

## Fix
Before a partition gets our triggers, it is listed in the table `arrivals` if it holds rows (arrivals.sql).

- In one database the agent takes those records as written, 200 at a time. One that does not fit is saved in `repairs`, and listed as a difference.
- In a move the amendment that gives the partition to the other store makes its keys owed, like an added column's values. They must not go sooner: the other store
  would refuse them, and the undoing would delete them.
- Until then a row trigger, which a partition has from its first moment, watches our own updates and deletes. In one database it fails the write with `40001`.
  In a move it saves the row, because a landing that waited would hold up the amendment.
- In one database, routed reads go to the old layout while an old table has such a partition.
- If partitions are a move's only change, the leader runs `amend` itself (`NewPartitions`, `PartitionKeeper`). It waits a minute if some shards lack them, because a job
  that goes from shard to shard would fail where we had come first.
- A store with listed rows does not hand off for 30 s, so a rollback just after the `ATTACH` takes them along. After that the rollback goes on, since `amend` may be refused.
  The rows then stay in the new store, and are differences.
- A removal [keeps](only-copy-dropped.md) the rows of a partition that is still listed.

## Test
`ArrivedRowsTest`, `RemediesTest` and `NewPartitionIT`.

## Cost
During a migration, each row that we update or delete in a partitioned table costs two or three index lookups more. In one database, such a write to a partition that the agent has
not yet seen gets `40001`, also if the partition came empty. Each routed read of a split with a partitioned old table looks up
every partition's trigger. In a move, a new partition costs a verification and any approval, and a rollback may wait 30 s. None of this is measured.

## What failed on the way
A first design took "has no triggers of ours yet" for "has yet to be carried". But a busy partition may go without them for long, and would have been carried again
at every look. So `arrivals` also notes which row trigger it has seen.

The fix caused a silent loss, which its tester (a model) found. A loader's `ENABLE TRIGGER ALL` turns the row trigger on in partitions that had long been covered. They were
taken for arrivals, and their stale rows were written over the authority's. A partition now counts as new only while its table's roll of partitions differs from the one that was last
covered. `ArrivedRowsTest.aPartitionWhoseTriggersAreTurnedOnAgainHasNotArrived` failed before that.
The tester then added an empty partition in the same load, which changes the roll. So a partition whose copies of our statement triggers are newer than its row trigger is not new either.
