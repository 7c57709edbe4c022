# A store that was restored after its move served a part of a transaction

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The new store was backed up while a transaction of 20,000 rows landed, and restored after contract. It opened with 1,000 of them, and dropped the rest with our schema.

**Cause.** Only a readmit landed the rest of a deposit, and there is none once the move has ended. Nor did anything ask whether the disk was from the middle of a catch-up, which sends records whatever their transactions.

**Fix.** The move's end and `free_this_copy()` run [one list](../what-changes-hands.md), which lands the deposit. A disk that was reconciling stays closed with `old_disk`, and a copy of it is freed only with `even_if_torn`.

**Cost.** A new store's disk cannot tell whether its readmit had anything to send. So a backup that ends within any readmit is refused after the move, as is an old store's within the one after its own restart.

**Test.** `AfterTheEndTest.aRestoredNewStoreLandsTheRestOfALargeTransaction`, `soDoesAFreedCopy` and `aDiskFromTheMiddleOfACatchUpIsNeitherOpenedNorFreed`.
