# The way back asks one question
Three places each had a list of what a rollback must carry: the test for whether to amend, the last check before the swap, and `rollback --all`'s own copy. What a list lacked was reverted, and what it
wrongly held [looped](bugs/swap-back-never-ends.md). `Uncarried` now answers all three from the facts, by content. Nothing was timed.

| Option | Why not, or why |
|---|---|
| Compare the two tables with each other | They differ by design, and the plan's own rules must not go back. |
| **Compare the named table with what was last agreed** | Only the application's changes show. |
| Repair whenever the verdict is void | Each new partition would cost a full comparison, and a crash that empties an unlogged new table would empty the old one. |
| **Repair for a trigger that was off, or a partition that left** | Those are the operator's own changes of rows. |

A renamed column makes every rule on it read differently. Rewriting their text needs a parser. So the rename is taken back inside the locked transaction, and the server prints them as before.
