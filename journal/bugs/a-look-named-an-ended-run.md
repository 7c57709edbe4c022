# A look at a link named a run that had ended

**Found by** `WholeTransactionTest.aLostCommitThatTheNewStoreCannotTakeBackHandsItsSlicesToTheOldOne`, which failed about one run in eight. A model traced it.

**Cause.** A look read the name of the server's run, and in a later statement the fences. A store that asks for a readmit ends its run and no session, so it can do that in between. The look then said "not admitted" of the run before.
No store takes a readmit of an ended run. Real controllers order another at the next look, so users only waited. The test's rig orders one, and waited for ever.

**Fix.** The fences' statement reads the run's name too, and the look starts over if that has changed. A shard outside a move already read both in one statement.

**Test.** `EndedRunTest` holds a look between the two reads with a table lock. It failed before the fix.
