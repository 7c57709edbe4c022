# Who waits for an index

## The problem
Every routed write waited for OpenSearch, also with no rebuild running. Beside 1,250 writes a second that alone missed the target of 20 ms, and the throttle then starved a
rebuild for latency that its copy had not caused: a million documents took 217 s.

## What was tried
Each is one run on a quiet machine of 32 cores, with no copy, and 50 searches a second unless it says otherwise.

| | Write median and p99, ms |
|---|---|
| No index | 2.8, 7 |
| One index, no searches | 11.8, 23 |
| One index | 13.1, 31; again 10.4, 36 |
| Each document sent at once, outside the courier's rounds | 8.4, 29 |
| An asynchronous translog, which is unsafe | 8.6, 24 |
| Two indexes | 13.5, 48 |
| One index that no write waits for | 3.8, 10 |

No way of waiting held 20 ms. A document alone in a bulk costs OpenSearch 1,060 µs, and one of 150 costs 60, so not waiting also lets the bulks grow.

## The decision
P2 and P3 never needed the writer's wait. Plain SQL has never waited, so each search and each switch already drains the outboxes, and `PLAIN_SQL` in `search.pml` checks that.
The row `search-queued-suspend` adds suspensions to it.

What does need the wait is P1's "durable in both layouts". With one layout there is no such promise, so nobody waits. In a rebuild the default keeps it, and a plan
may give it up with `acknowledge: queued`. One function decides, `IndexOrders.awaits`. Stale orders cannot make a write skip a rebuild's wait, because adding a layout raises every slice's epoch.

Letting writes skip a new layout until its verdict was rejected: the promise would then hold from the verdict, and not from `start`.

## The bound
A waiting writer was the queue's only brake. An index that is down is suspended after 2 s as before. One that is up and too slow is suspended once its outbox has had a backlog for 2 minutes,
after which the existing limit on entries applies. A bound by count was dropped on paper: one large `UPDATE` passes any count at once, and its suspension would void a verdict and an approval for nothing.

## The history checker
A layout that no write waits for owes the writes acknowledged before its last answered search. The checker sends one more search before it reads such an index directly.
