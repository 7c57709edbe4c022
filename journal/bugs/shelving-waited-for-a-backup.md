# Shelving replaced functions waited for a backup

**Found by** `OpenSnapshotTest.aMoveStartsIsAmendedAndIsCutOverWhileABackupHoldsEveryTable`, in a whole run, and it failed again by itself. It was never released.

**Cause.** Firing deferred triggers in a commit's order gave the functions' schema a table with a trigger. A schema that a backup is reading is shelved and not dropped, and shelving disables and renames every trigger that calls its functions.
That needs the table's strongest lock, so `amend` waited for the backup.

**Fix.** A trigger on a table of the shelved schema itself is left alone, as setting the functions aside already did. The test then passed.
