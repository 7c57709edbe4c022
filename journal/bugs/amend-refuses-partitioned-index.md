# In a move, `amend` refused a new index of a partitioned table

**Found by** `TwinIT`, among seeds 100 to 135.

**How it showed.** `cannot_amend`, and no cutover until the index was dropped.

**Cause.** Such an index cannot be built concurrently.

**Fix.** Each partition's is built so, under its name in the old store, and the table then takes them over. Unique constraints go the same way.

**Test.** `GroupAmendTest.aPartitionedTablesNewIndexesAreCarriedUnderTheirNames`.
