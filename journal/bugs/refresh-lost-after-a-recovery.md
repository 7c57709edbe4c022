# A refresh was forgotten in a dataset that was adopted after a recovery

**Found by** an independent tester (a model).

**How it showed.** A view was refreshed while the agents were down, and the old server restarted. After cutover the view had its earlier rows. It needed controllers that had been restored once, in the bad half of a cycle of 30.5 hours.

**Cause.** `doubt_refreshes` shifts the epoch by 24 bits, to get past any count of refreshes. Such a dataset's epochs begin at the recovery's second times ten million, so the shift wrapped, and half of the time gave a negative count.

**Fix.** Only the epoch's low 39 bits are shifted. That leaves each count that was positive as it was, so a move in flight goes on. Taking the era off first would have put new counts below stored ones.

**Test.** `MaterializedViewsTest.oneThatARestartKeptFromBeingCountedIsRepeatedAtAnyEpoch`, whose larger epoch failed without the fix.
