# Before cutover, the port acknowledged rows that no trigger had seen
Status: fixed. Row: G5. Checks: `lead-load-before-cutover-lost`, `lead-attached-rows-lost`

## Who found it
An independent tester (a model), from reading, and then on a running fleet.

## How it showed
A transaction on the port wrapped its `UPDATE` in `DISABLE TRIGGER USER`, or attached a partition with 50 rows. It was acknowledged, the old store's disk was lost, and the rows were gone. The second also left half of its transaction.

## Cause
Only the seal, after cutover, asked what a transaction had done to the catalogs. The old store's `before_commit` asked only about a group's new tables. The seal had a gap too: it refused a transaction that
turned our triggers off, but not a write while another session had left them off.

## Fix
`move_untriggered.sql` judges each writing commit by its locks and by the catalog rows that it has written.

| The transaction | It is |
|---|---|
| Attached a partition of up to 500 rows, or rewrote a table to fill an added column | Carried: each record with a row there is posted like a write |
| Turned our triggers off, or wrote while they were off | Refused with `0A000`, in both stores |
| Attached a larger one, dropped or detached one, gave a moving table's name to another, or made a table inherit from one | Refused |

A procedure that commits by itself can be judged only afterwards. Its attached rows are posted, and for the rest its client gets `08007`, and no acknowledgement.

## What failed on the way
- At first a partition of any size was carried. The new store lacks it until its amendment, so each row became a misfit. With 30,000 rows, on a busy machine, the port's reads failed and the amendment had not ended 80 s later.
- `DETACH PARTITION ... CONCURRENTLY` runs in no block, and so passed both checks. The port now refuses it when the server asks to leave the block (`ProceduresTest.aConcurrentDetachRunsOnlyOutsideAMove`). The server has not looked the table up by then, so tables that do not move are refused too. To judge it afterwards, like a procedure, would have been exact, but would have left the change in one store.
- A second tester found three gaps in the first fix, and these are closed. A dropped partitioned index beside a dropped trigger was taken for a partition. A new partition could be truncated before it had our statement triggers. A procedure could detach a partition, change it and attach it again.
- To post the rows of a load with our triggers off would miss its deletes, which leave nothing to read.
- To post a detached partition's rows as deletes would, after a restore, empty the very table that the user had set aside as an archive.
- The server's counts of written rows include a session's last second, and what a savepoint has undone. So they only spare the look at the locks, which decides.

## Cost
A job that drops or detaches partitions must do so directly until contract, as it already must after cutover. So must one that attaches a large partition. A rewrite costs as much as an `UPDATE` of every row.
A commit that has changed no catalog pays for three counts and one cached answer.

## What is left
Whatever is done past the port has one copy until it is carried. A `TRUNCATE` in the very transaction that creates the partition leaves no trace, and is not refused. It need not be: the row trigger has named every record, and those are read after the commit (`UntriggeredCommitsTest.aPartitionThatIsTruncatedInItsFirstTransactionLandsAsItWasLeft`).

## Test
`UntriggeredCommitsTest`, whose cases of loads, attached rows, rewrites and procedures fail without the fix.
