# Torture took a scratch index for a rebuild

**Found by** the model that ran [the last checks](../the-last-checks-of-0.6.md), in seed 57022269. It also proposed the fix.

**How it showed.** Six violations said that an index lacked acknowledged writes of the last 50 ms. All 8,328 searches were right.

**Cause.** An agent was killed during a rehearsal, and left its scratch index, as [documented](../../docs/internals/search.md). The checker counted two indexes, took that for a rebuild, and so demanded that writes had waited.

**Fix.** Scratch indexes are not counted. The seed was not run again.
