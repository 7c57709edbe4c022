# A first temporary table was taken for a write of another table

**Seen.** After cutover, a write beside `CREATE TEMP TABLE ... ON COMMIT DROP` now and then got `0A000`. A tester met it once, and `TransactionFormsIT` in one run of three.

**Cause.** The seal reads a transaction's locks to tell whether it wrote other tables, and takes an exclusive lock on anything that is no table for a drop. A session's first temporary table
empties the schema that an earlier session left in its slot, and locks that schema. So it depended on who had had the slot. Of two sessions in a row on a new server, only the second holds that lock.

**Fix.** The session's own temporary schema does not count. Tables that a crashed session left in it still do, once.

**Test.** `SealTest.aSessionsFirstTemporaryTableIsNoOtherTable` opens sessions until `pg_locks` shows that one has inherited a schema, so each run meets the case.
