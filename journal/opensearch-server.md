# Running OpenSearch, and talking to it

## Under root

PostgreSQL reaches a private folder through an inherited descriptor ([local-fleet.md](local-fleet.md)). That was not tried for OpenSearch,
because Lucene turns each path into its real one. The other options there have the same faults as before, but one of them can be mended:
the data goes behind a link only while the server is up, to the nearest folder above that all can enter, and `down` moves it back. In an
ordinary folder it never leaves the fleet's.

A wrong guess: Maven's `--strict-checksums` would guard the download. It passed only because the zip was already in the local
repository; for a new user, behind a mirror that serves no checksums, it failed. The SHA-256 is pinned instead.

## The collector

The driver alone, against a fresh server with a 4 GB heap: 2,000 live writes/s to two indexes of four shards, beside a copy in two
streams of 200 documents of about 400 bytes; 12 s timed after 10 s of warm-up. The 32 cores were shared with other work, and **the load
decided the latencies more than the collector did**. Only the pauses, from the safepoint log of the whole run, tell the options apart.

| Option | Load average | Copy, documents/s | Live p99, ms | Pauses in all, ms | Pauses over 10 ms |
|---|---|---|---|---|---|
| G1 as the distribution sets it | 54, 89 | 7,666; 32,400 | 647; 154 | 727; 440 | 10; 16 |
| G1 aiming at 10 ms, heap not touched | 40, 191, 43 | 28,583; 1,883; 34,383 | 164; 1,199; 219 | 894; 2,150; 708 | 47; 30; 28 |
| **ZGC, heap touched** | 36, 137 | 41,133; 23,766 | 94; 339 | 52; 109 | 1; 2 |
| The same without memory-mapped files | 134, 58 | 1,083; 38,450 | 3,808; 138 | 154; 41 | 5; 1 |

A pause goal of 10 ms was the first choice, and made more long pauses than the default. Six earlier runs with an 8 GB heap, at loads of 138
to 266, ranked the pauses of ZGC and G1 the same way. No run met the goal of 20 ms. Thread pools were left alone, and not measured.

The size of a copy's bulks matters more. In one run with G1, at a load of 45, four streams of 100 copied 57,000/s at a live p99 of 25 ms,
and four of 1,000 copied 89,000/s at 713 ms.

## Reading and scanning

In those runs, at loads below 90 and with four threads, `read` gave 28,000 to 87,000 documents/s (3,700 once) and `scan` 83,000 to 106,000
(30,000 once). The guess was that a scan of ids alone would be many times faster than reading. It is not: an id is a stored field, and
three quarters of the scan's profile was LZ4 and the memory checks around it. Turning off memory-mapped files made no difference that
the noise let through. Sorting and aggregating by `_version` are both refused, so adoption scans too.

## Three nodes

Once, with one replica, a client wrote, refreshed and counted in a loop, while the first URL's node was paused for 50 s and then the
second was killed. All 4,100 acknowledged documents were there, and none of 410 counts was stale. No round finished during the pause. One
write failed with a 500 because a new field was mapped late, which is now tried again like a 503.

## On a whole fleet

`bin/bench reindex --only switchback --records 500000 --runs 1 --warm-up 10` was tried once with each collector, at loads that reached 258.
The first index served after 44 s with ZGC and 33 s with G1, and both runs were stopped at 150 s, before they gave a latency. So the choice
rests on the pauses alone, and what ZGC costs in throughput is not known.
