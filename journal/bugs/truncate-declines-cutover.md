# A group's `TRUNCATE` made a cutover go back

**Found by** `TwinIT`, on seeds 1023 and 1047.

**How it showed.** A transaction that a cutover was waiting for ran `TRUNCATE`, and the old store went on serving. Any `TRUNCATE` also called for a new `verify`.

**Cause.** It travels as deletes, but gives the table a new file, which voided the verdict as a rewrite does.

**Fix.** Our triggers before and after it note that the new file stands for the earlier one. A rewrite before or after, even in that transaction, still shows.

**Test.** `GroupTruncateTest.itKeepsTheVerdictUnlessTheTableIsAlsoRewritten`.

**Cost.** One more trigger on each of the old store's tables.
