# A group's `amend` refused a new sequence that came with no table

**Found by** a model that tested applications' own migrations in a move.

**How it showed.** After `CREATE SEQUENCE` alone, `amend` exited 3 and said that the moving tables had begun to use it. With any new table beside it, it passed.

**Cause.** Only an annex gives a sequence its block. One was planned only for a table or a foreign key, and a store judged by its tables whether it still lacked one.

**Fix.** A sequence is reason enough for an annex, and one with no table is due until the store's own copy of the design lists its sequences.

Two kinds are still refused before anything changes. A column's own sequence cannot be made before its column. And while a sequence of the design is missing, a new name may be that one renamed, whose block is taken already.

**Test.** `GroupAmendTest.aSequenceThatComesWithNoTableIsCarriedAndRepeatsNoValue`, and the two that follow it.

**Cost.** Such a sequence is now like one that comes with a table: an old disk from before it needs it again.
