# Ids jumped by 2^52 when a move's backup was restored after its end

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The old store was backed up after cutover, the move was removed, and the backup was restored. Invoice 51 was followed by invoice 4503599627370522.

**Cause.** A store that does not serve rests its sequences far ahead. Every way of opening it brought them back, but for the one after the move's end.

**Fix.** That one runs [the same list](../what-changes-hands.md) as `free_this_copy()`, before it opens. The report proposed a call in `raise_fences`. A restored disk has the functions of its day, so that would have missed every backup taken under 0.7.

**What is left.** From reading: a `pg_dump` that spans a cutover has its tables from before it, and its sequences from after. Nothing in the dump tells where they stood, so a copy of it goes on from their resting place.

**Test.** `AfterTheEndTest.idsGoOnFromWhereTheOtherStoreHadThem`.
