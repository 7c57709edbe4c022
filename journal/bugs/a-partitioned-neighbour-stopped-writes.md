# A neighbour's partitioned table stopped a dataset's writes

**Found by** a tester, a model. One dataset was cut over to a database, and a second began to move there with a partitioned table. Every SQL write of the first then got `SB421`, for having used the second's tables. 0.7 does so too.

**Cause.** The port asks whether a transaction has read a neighbour's copy, and a lock counts as a read where a held cursor could hide one. Every writer after cutover has such a cursor, the seal's guard.
The question listed the neighbour's partitions with `pg_partition_tree`, which locks them, and so found its own locks.

**Fix.** It walks `pg_inherits`, which locks nothing. The same list serves the questions about unsettled tables, which could wait needlessly for the same reason.

**Test.** `PartitionedNeighbourTest`, which failed before.
