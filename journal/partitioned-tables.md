# Partitioned tables
## Problem
The largest tables are the partitioned ones, and they were refused. Writes are captured by statement triggers, and a statement trigger
fires only for the table that the statement names. A write straight into a partition would have gone unmirrored, and new partitions
appear during a two-week window.

This entry was written afterwards, from the code and its commits. No alternative was built, so none has numbers.

## Options
| Option | Outcome |
|---|---|
| Row triggers only. The server hands them down to every partition, later ones too. | Complete, but a large statement is then mirrored a row at a time. |
| A copy of the statement triggers on each partition. | A later partition has none until an agent sees it, and its first writes are lost. |
| An event trigger on `CREATE TABLE`. | It needs a superuser. |
| Both kinds. | Chosen. The row trigger covers a partition from its first moment. An agent then adds the copies and turns it off, waiting at most 25 ms for the lock and trying again at its next look. |

## What no trigger sees
`ATTACH` and `DETACH` bring and take rows, and so does a `TRUNCATE` before the copies are there. The verdict's fingerprint therefore covers
each partition's triggers, and the file of a partition that is not yet covered. A partition that is detached and attached again gets a new
row trigger, so that shows too. The verdict goes void, and `repair` mends the rows.

## Smaller findings
- `pg_partition_tree` waits for a lock on each partition, so one busy partition would hold up every look. The look reads `pg_inherits`.
- Before release 18 a partitioned table takes no `NOT VALID` foreign key. A new one gets its keys while it is empty, not after the copy.
- In a move, each partition is made as it is and attached. Its indexes are built before its table's, so that they keep their names and can be
  built concurrently.
