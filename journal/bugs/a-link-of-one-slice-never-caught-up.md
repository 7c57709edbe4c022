# A link of one slice never caught up

Torture's first run with a group, seed 6, detached its new store and attached it again. The link then stayed suspended for good, and `status` named no cause.
The agent's log had an `ArrayIndexOutOfBoundsException` several times a second.

A catch-up compares both stores' horizons for each of 16 buckets. A dataset whose key only the store can compare has one slice, and so has every group. The
fault needs a horizon, and so a sweep of tombstones first, which no test had done to such a dataset. Now the one slice's horizon stands for every bucket.

No write was lost: the old store served throughout.
