# A materialized view showed earlier rows after cutover

**Found by** an independent tester (a model): `oper-view-goes-back-at-cutover`.

**How it showed.** A row with a new value of an enum was in the view before cutover, and not after.

**Cause.** The new store repeated the `REFRESH` while that row was a misfit, and noted the view as current.

**Fix.** A new store that does not serve repeats none while it has misfits or differences.

**Test.** `MaterializedViewsTest.noneIsRepeatedWhileARecordIsAMisfit`.

**Left.** A difference that is found only after the repeat does not bring another.
