# A gate that was shut anyway hid an outage

**Found by** CI, twice, and then by a run of `MoveConsoleIT` at a load average of 140.

**How it showed.** With no agent left, the console's cutover gate said "not yet" and "wait for it". The agents had died just after an old store's restart had raised the epoch.

**Cause.** `Details` put outages only on a gate that would otherwise be open. One that awaited a report kept its ordinary blocker, though no report could come.

**Fix.** A gate that is not already passed lists the outages first.

**Test.** `DetailsTest.aGateThatAwaitsAReportNamesTheOutageThatKeepsItAway`, which failed without the fix. `MoveConsoleIT.nothingThatCannotBeSeenIsCalledOpenOrReliedOn` is unchanged.

**A wrong test beside it.** `theWayBackIsNotCalledSafeWhileAStoreIsDown` killed the new store as soon as the restarted old one answered, and expected the advice to detach. If the old store had not been readmitted by then, a detach would be refused, and the page rightly gave no such command. The test now has a write acknowledged first. It asserts all that it did.
