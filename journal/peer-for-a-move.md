# The peer of `bin/bench move`

**Problem.** A plain `CREATE SUBSCRIPTION` copies one table in one stream, with its indexes in place. Beating that would say little,
since those who move large tables do not do it that way.

**Options.** One run each: 2 million rows, 2,000 writes a second, PostgreSQL 15, 8 cores of a machine that others were using.

| First copy | Caught up, s | Compared, s | Write p99, ms |
|---|---|---|---|
| 8 subscriptions with row filters, secondary index afterwards | 6.8 | 8.0 | 119 |
| 8 binary `COPY` streams from the slot's snapshot, both indexes afterwards | 4.3 | 5.0 | 82 |
| Offline, no load: primary key afterwards; in place | 2.3; 3.3 | | |

**Decision.** Run both, report both, and race the faster. The first is logical replication alone. The second is the offline limit plus a
catch-up, so twice its speed is about the limit itself: the goals of twice the peer and 60% of the limit are then far apart. Neither is
throttled, and neither held 20 ms.

**The rows** are six plain columns, not the example's `jsonb`. Parsing JSON would slow the peer and the limit, and so flatter us.

**A second peer.** Debian's `pgcopydb` 0.10 runs `copy data`, with a part of the table for each core. It carries no later write and compares nothing, so it is reported beside the peer and not raced.
