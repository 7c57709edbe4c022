# A delete came back after two restores, and the link opened unaided

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A row was deleted after the old store's backup, and its tombstone was swept. The new store came back empty. Before its copy had passed the row, the old store was restored. The link opened and served the row.

**Cause.** `DiskDoubt` took the new store's mark as proof. But a readmit sends only the versions that are left, and of a swept delete the new store can tell only where its copy has passed.
A change past our triggers had the same hole: it was noted only while the copy was not whole, though a whole copy can be lost.

**Fix.** While the copy is not whole, a look at a restarted old server says whether the new store's horizon is past that disk's, and the link then waits. The old tables' fingerprint is reported at all times.

**What was tried.** To hold every old disk from before the last readmit needs no new fact. It would stop a second restore of one backup during a copy of days, though the marks prove that one safe.
The model with the sweep, the load and the detach together held, but had 24 million states and took 170 s. It is now two rows, of 13 s and 9 s.

**Cost.** Three queries in a look at a restarted server during the copy. A `TRUNCATE` after the copy now changes the link's facts, and so adds an entry to the controllers' log.

**Test.** The store's `DoubtfulDisksTest.aCopyThatHasBegunAgainTellsOfADiskFromBeforeASweptDelete` and `aLoadIsReportedWhileTheCopyIsWholeTooSinceThatMayBeLost`, the rules' `andOneFromBeforeADeleteThatHasBeenForgotten`, and the mutant `opening-trusts-swept`.
