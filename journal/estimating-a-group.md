# Estimating a group's disk and time

For a whole database of 3 million rows, `plan` said 0 B and 1 s. The move took 390 MB and 31 s or more. `plan` estimates a change by rehearsing some records, and a group's tables move as they are, so none was rehearsed.

`GroupSize` now goes by the tables' files.

- **Disk** is the live part of each table, and the same share of its indexes. The live part is the row count times the size of sampled rows, and at most the file's size.
- **Time** is 5 s, 0.09 s for each table, and ten times what the old server takes to read every row as text. That is timed on 2 MB of each of the 16 largest tables, so a slow server gives a longer estimate.

The constants were chosen before these runs. Each is one move with no writers, from `start` until verified, with all nodes and both servers on four cores of a shared machine. They came before [the preload](a-preload.md).

| Database | Planned | Taken | Planned | Taken |
|---|---|---|---|---|
| One narrow table, 3 million rows | 191 MB | 229 MB | 17 s | 19 s |
| 120,000 rows of 3 kB | 394 MB | 499 MB | 18 s | 24 s |
| 37 tables, 3 million rows, with foreign keys and indexes | 341 MB | 383 MB | 45 s | 42 s |
| 3 million rows, of which three in four were deleted | 101 MB | 115 MB | 12 s | 22 s |
| The 37 tables, with five runnable threads to each of the machine's cores | 341 MB | 374 MB | 34 s | **138 s** |

So the time holds only where the servers have processors to spare. It knows nothing of the throttle, of a slow network, or of indexes that are costly to build, such as GIN.

The ETA had swung from 9 s to 3 hours, since it went by the latest rate. It now goes by the pass's average. Read every few seconds, it fell all through the first three runs, but for one rise of 6 s.
In the fourth it stayed between 5 and 10 s. On the starved machine it began three times too high.
