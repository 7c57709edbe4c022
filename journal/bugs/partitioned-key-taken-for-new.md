# After cutover, `amend` refused any group with a partitioned table's foreign key

**Found by** `TwinIT`, on seeds 6, 21 and 24.

**How it showed.** `amend` spoke of a new table or foreign key, and there was none.

**Cause.** `AnnexPlanner` took the known keys from `LateRule`, which has only the partitions' copies of such a key.

**Fix.** It asks `LateKey`, which has the table's too.

**Test.** `OutsidersTest.aPartitionedTablesForeignKeyIsNotTakenForANewOne`.
