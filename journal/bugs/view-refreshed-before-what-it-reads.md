# A materialized view was refreshed before one that it reads

**Found by** `MaterializedViewsTest.noneIsRepeatedWhileARecordIsAMisfit`, which failed once on a busy machine.

**How it showed.** After cutover `total` was 2, and `doubled`, which reads it, was still 2.

**Cause.** A pass repeats the views in order, and the new store skips one while it has a misfit. The misfit was repaired in the middle of a pass. So `doubled` was refreshed from the earlier `total` and noted as current, and the next pass refreshed only `total`.

**Fix.** A pass repeats no further view in a store that has left one behind.

**Test.** `ViewRefreshesTest`, which failed without the fix.
