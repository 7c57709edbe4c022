# A table with a deferred unique rule could not be replaced

**Found by** `TwinIT`, on seed 23.

**How it showed.** `plan --alter` refused any change of a table with `UNIQUE INITIALLY DEFERRED`.

**Cause.** The waiting table's rule would be checked at commit, where a row that breaks it fails the write and makes no misfit.

**Fix.** Each way into the mirror sets that table's unique rules immediate, until it has the name. A record that breaks one is then put off until the commit, as under any deferrable rule.

**Test.** `DraftsTest.aTableKeepsAUniqueRuleThatIsCheckedAtCommit`, and `aNewUniqueRuleThatIsCheckedAtCommitFailsNeitherTheCopyNorAWrite`.

**What failed.** Doing it in `enter` alone: the paths for one row do not call that, and the second test got `23505`. Allowing only a rule that the old table has too would fail writes once that one was dropped.

**Cost.** A read of the catalog for each statement, only on such tables.
