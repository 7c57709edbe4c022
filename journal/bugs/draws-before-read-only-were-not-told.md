# Numbers that were drawn before `SET TRANSACTION READ ONLY` were given again

**Found by** a reviewer (a model), and then shown on a fleet.

**How it showed.** After cutover a transaction drew up to 5,001, turned read-only and committed. After a detach the sequence gave 1,034.

**Cause.** A shortcut took a read-only transaction for one that had drawn nothing.

**Fix.** The shortcut is gone. Such a transaction cannot begin a new round, since that takes a `nextval`, so it reports in the present one. That raises the other store's note, and never lowers it.

**Cost.** A read-only transaction now looks at the sequences' counters, as any other read does, and like those it can wait for the other store if its session drew a moment ago.
After a `setval` downwards in such a transaction, a detach goes on from the higher value.

**Test.** `SetSequencesTest.aTransactionThatTurnsReadOnlyStillTellsOfItsDraws`.
