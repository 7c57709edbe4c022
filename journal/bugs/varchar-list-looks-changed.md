# A `varchar`'s `IN (...)` looked changed

**Found by** an independent tester (a model): `oper-trigger-with-in-list-looks-changed` and `oper-restored-dump-bars-contract`.

**How it showed.** `schema_changed` at `start`, for a trigger with such a condition. After a restore from a dump, a check with one barred contract.

**Cause.** The server prints the list in another way once it has read its own print, and definitions are compared as text.

**Fix.** Two texts that differ are compared again without those casts. What is stored is unchanged.

**Test.** `WholeDatabaseTest.suchAListIsNoChangeOnceTheServerHasReadItsOwnPrintOfIt`.

**Left.** Only lists of constants are covered.
