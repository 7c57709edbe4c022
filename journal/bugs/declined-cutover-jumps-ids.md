# A group's ids jumped after a cutover that the new store declined

**Found by** `TwinIT`, on seed 1047.

**How it showed.** `nextval` gave 500000048 for 69.

**Cause.** The old store took back only loans of an earlier epoch, and a declined one comes back at its own.

**Fix.** It takes that back too, once, and only if it has drawn nothing since. `spec/loans.pml` has that condition, but no decline.

**Test.** The end of `GroupTruncateTest.itKeepsTheVerdictUnlessTheTableIsAlsoRewritten`.
