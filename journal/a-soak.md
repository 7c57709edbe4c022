# What grows while a window is open
Two weeks at the peak are 30 billion writes, and a nightly backup holds a snapshot for part of each. Nothing had run cut over for more than a few minutes. So `bin/bench soak` keeps all three migrations cut over,
and counts our tables' rows, bytes and visited blocks, and the nodes' heaps, logs and folders. Counts do not depend on how busy the machine is, and this one was very busy.

## The first run
12 minutes on two shards, at 400 writes a second and 50 of leave requests, with a snapshot open from the second period of six to the fifth. It had no violation. 13 writes got 504 while the count stopped a node to measure its heap.

| | At the start | After the snapshot | At the end | Bound |
|---|---|---|---|---|
| Reachable heaps, MB: two agents; two routers; three controllers | 77; 31; 65 | 81; 37; 70 | 80; 31; 66 | |
| The nodes' logs, kB | 0 | 7 | 8 | |
| The index's outbox: rows; MB | 112; 0.6 | 248; 27 | 86; 29 | Its dead rows stay while the snapshot does, and their room is then used again. |
| A move's decisions: rows | 48 | 22 | 37 | |
| A move's journal: rows | 1,019 | 32,904 | 40,223 | 100,000, or the version rows. **The run was too short to reach it.** |
| Version rows: employees; leave | 23,175; 1,194 | 36,365; 21,402 | 39,424; 25,613 | One for each key. The load makes new keys, and deleted ones stay for a day. |

A leave request's write took 1.05 transaction ids in the new store, and 1.5 kB of WAL. On the old shards a write of either kind took 0.9 to 1.9 ids and 1.6 kB, with both layouts and two indexes. No multixact was used.

## An index beside a backup
**The work grew, though the rows did not.** The index's outbox had 8,190 blocks a second visited before the snapshot, then 273,516, 826,043 and 1,630,434. The median write went from 17 ms to over 100.
Each round looked for the first entries by key, and passed all that had been cleared since the snapshot began. Clearing a hot record's entry passed all of its earlier ones. A move's outbox had had the same fault.

| Option | |
|---|---|
| Read the heap from the last block that was seen | A writer may still be filling an earlier block. |
| Raise the feed's format, with a new column | The upgrade would need a lock that a backup holds, and would stall the writers at each try. |
| **The same column, added when the lock is free** | Taken. An entry names its transaction, and a session keeps the oldest that can still have one, as in a move. Both releases work with it and without. It costs each entry one more index. |

## The second run
30 minutes at the same rates, with the snapshot open for 20. No request failed, and it had no violation. The outbox had 6,424 blocks a second visited before the snapshot, and then **10,670, 12,167, 10,295 and 12,697**.
The agents' reachable heaps stayed at 72 to 78 MB, and the routers' at 29 to 33. The controllers' folders went from 12 MB to 14. The journal reached 89,369 rows, so its bound was still not met.
The median write went from 41 ms to 283 beside the snapshot, and to 16 after it. The machine was at its busiest then, so that does not show how much is the snapshot's.

## What still grows beside a snapshot
- A hot record's version row, from 6,000 blocks a second to 118,000, [as its own rows do](folding.md#a-key-that-refers-to-the-hot-record).
- Rows that we change about once a second and read at each write: an index's `layouts`, from 1,900 blocks a second to 49,000, and a move's `drawing`, from 87 to 900. That goes by the time, and not by the writes. A snapshot of hours has not been tried.
- A checkpoint of an index still reads the whole outbox.
