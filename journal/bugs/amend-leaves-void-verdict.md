# `amend` failed after a `TRUNCATE`

**Found by** `TwinIT`, on seed 18.

**How it showed.** It had nothing to amend, and exited 3 with `verdict_void`.

**Cause.** It is judged by the verdict, but began a round only if it carried something.

**Fix.** It also begins one if the verdict is void and no round is under way.

**Test.** `AmendmentsTest.withNoChangeItStillReplacesAVoidVerdict`.

**A wrong guess.** We took it that a verdict could not outlast a `TRUNCATE`. [It now does](truncate-declines-cutover.md), and this fix serves rewrites.
