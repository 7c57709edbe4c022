# An extension's later partitions and its rights stayed behind

**Found by** an independent tester (a model).

**How it showed.** In a whole database's move, the rows in a partition of an extension's table were gone after cutover, and a later insert after rollback.
A function of an extension that had been closed to `PUBLIC` was open again.

**Cause.** The group left out the table as an extension's and the partition as a partition, and the list of extensions' rows had only members that hold rows themselves.
Nothing read a member's rights.

**Fix.** `extension_rows.sql` takes each member's partitions, so they are compared and guarded. `environment.sql` compares the grants and revokes since the extension was made.
Comparing whole lists of rights was weighed and left: they differ with the owner and the extension's version.

**Tests.** `OutsidersTest.soMustThoseInALaterPartitionOfItsTable` and `theRightsOnAnExtensionsObjectsMustBeTheSame`.

**Cost.** Both are refusals until the stores agree. Rights on single columns are not compared.
