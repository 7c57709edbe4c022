# A move rounds a `seg`
Status: open.

**Found by** a model that tested extensions' types in a move.

**How it shows.** 1234567 is 1234570 after cutover, and verification passes.

**Cause.** Values travel and are compared as text, and `seg_out` prints at most six digits. `pg_dump` rounds it too. No fix was tried.

**Test.** `TextlessValuesTest.soDoesASeg`, which is expected to fail.
