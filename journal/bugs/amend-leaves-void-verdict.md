# `amend` failed after a `TRUNCATE`

**Found by** `TwinIT`, on seed 18.

**How it showed.** It had nothing to amend, and exited 3 with `verdict_void`.

**Cause.** It is judged by the verdict, but began a round only if it carried something.

**Fix.** It also begins one if the verdict is void and no round is under way.

**Test.** `AmendmentsTest.withNoChangeItStillReplacesAVoidVerdict`.

**Not taken.** Keeping the verdict across a group's `TRUNCATE`. A table's new file does not tell that from a rewrite in the same transaction.
