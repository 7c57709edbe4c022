# After cutover, a dataset takes no write that leaves rows without their root

**Found by** `TwinIT`, on seed 1114.

**How it showed.** `COMMIT` got `23514`, with words about types. A `BEFORE UPDATE` trigger had skipped one row of a cascade, which PostgreSQL lets pass.

**Cause.** A record is read from its root row, so such rows cannot travel to the other store.

**Fix.** None: the message now names this cause too. To carry them, a record would need a form with no root, in parcels, verification and the record API. A group moves rows one by one, and has no such limit.

**Test.** `MoveRefusalsTest.rowsMayOutliveTheirRoot`, which is expected to fail.
