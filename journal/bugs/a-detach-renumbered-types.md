# A detach changed the numbers of types

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After `rollback --detach`, psycopg read an array of an enum as a string. The move had been cut over under 0.6, or the old store had been restored from a dump.

**Cause.** Only a handoff passed the numbers on. A detach took the old store's own for the first ones. A readmit's second pass found no authority in either store, and could pass them the wrong way.

**Fix.** The store that does not serve is [given them beforehand](../what-changes-hands.md): at each epoch, after each amendment or upgrade, and at the start of a readmit, while the fences still tell which store has served.

**Cost.** A link lists both stores' types once for each epoch.

**Test.** `CarriedTypeNumbersTest.anOldStoreThatIsRestoredFromADumpHasThemAgainBeforeAnyDetach` and `aNewStoreHasThemBeforeCutoverSinceThatDiskMayServeAfterContract`.
