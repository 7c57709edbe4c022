# What holds a search

**Problem.** A search may be held for 500 ms at a switch. At 5,000 writes a second the longest took 2 to 3.6 s, and the p99 was over a second
with no switch near.

## Where the time goes
I suspected a target that had never been searched, and the steps between the fence's close and its opening. Timers in a throwaway build
showed neither. A look at the fence took 1 ms at the median, a search itself about 20, and a drain mostly under 100. **The rest is refreshes.**
A search may sit out the refresh under way, the rest after it, and its own. At a switch it may wait for the switch's refresh, and then for its
own of the target.

Forty thread dumps of the server, on a busy machine, caught 84 threads in a refresh:

| Doing | Threads |
|---|---|
| Closing a memory-mapped file, for which Java must stop by every thread | 28 |
| Creating a file | 19 |
| Waiting for another refresh of the same shard | 8 |
| Walking the stack, for OpenSearch's check of file permissions | 6 |
| Anything else, the writing of the index included | 23 |

So a refresh costs by the file more than by the document.

## First round: cheaper refreshes
Each row is one run of `bin/bench reindex --only switchback --runs 1 --records 100000 --warm-up 20 --throttle off` on machine B, whose host was busy, so
only large gaps count. All but the fourth were stopped after the switches and before their report. Times are in ms.

| | A search's refresh: median, p90, p99 | Switches given up |
|---|---|---|
| As it was | 294, 849, 1,882 | 3 |
| **No memory-mapped files. Chosen.** | 126, 375, 1,133 | 4 |
| That, and an eighth of the rest between refreshes | 182, 452, 801 | 3 |
| That, and G1 for ZGC | 211, 414, 741 | 2 |
| The short rest, and a held search asks for the target's refresh at once | 229, 612, 1,061 | 4 |

A shorter rest made the typical refresh slower, and the long rest protects a small server, so it stays. Asking early gained nothing that showed: a
shard refreshes one at a time, so the switch's own refresh then has to queue.

The last column was the surprise. Each run has three switches, and they gave up about once each, because the limit of 300 ms was less than an
ordinary drain and refresh. The old side then reopened for a moment, and the same searches were held again. The limit is now at least four times what
the catch-up before the close took. A search also looks at the fence every 50 ms, not 250, while it waits for a refresh that a switch may have made useless.

That left the goal met on B at 100 writes a second (273 ms), and missed at 250 (534 ms) and 5,000 (2,216 ms).

## Second round: a switch in place of a refresh
The one figure had mixed two things: what a switch adds, and what any search waits at that rate of writes. The benchmark now tells them
apart. Call a refresh R. An ordinary search waited up to 3 R, and one that a switch overtook up to 5 R and a drain.

| Change | Why it is safe, or why not |
|---|---|
| **Any refresh that began after a search came will do, the switch's too. Chosen.** | I had taken this for a new rule about the fence. It is P2's old rule: the model's search always took its route after its refresh. The mutant `search-early-refresh` shows that a refresh which only *ended* after the arrival will not do. |
| **The fence closes just after a round of searches has ended. Chosen.** | It only picks the moment. Those caught have waited about one R, and the switch's refresh replaces the rest and their own. |
| Warm the target just before the close | It was already so. The refresh inside the hold is not tiny for that, since it costs by the file. |
| No close: for a while, every search drains the outboxes before its refresh | Not built. It needs a third state of the fence, and each of those searches would still wait for a drain and a refresh, which is all that the hold is. |
| Let searches that cannot be affected pass | Not built. A query is the client's own, so we cannot tell which documents it could match. |

Each row is one run of `bin/bench reindex --only switchback --runs 1 --records 200000` on B, at 5,000 writes a second, in a throwaway build
with a switch for each option. Times are in ms. "Closed" is the agent's own timing of the three switches. None was given up, and no search failed.

| | Refresh: median, p99 | Search p99 before the rebuild | Closed | Longest pause in answers | Longest search across a switch | Longest beside one | Write p99, both layouts |
|---|---|---|---|---|---|---|---|
| As it was | 178, 852 | 643 | 368, 411, 378 | 1,622 | 2,922 | 1,843 | 89 |
| The same | 215, 793 | 906 | 257, 196, 309 | 983 | 1,776 | 1,429 | 64 |
| Both changes | 234, 928 | 905 | 189, 486, 380 | 505 | 1,296 | 1,764 | 75 |
| Those, and a rest as long as the shorter of the last two refreshes | 223, 805 | 704 | 351, 493, 192 | 502 | 1,068 | 1,097 | 63 |
| The same | 216, 1,026 | 895 | 209, 165, 634 | 652 | 1,331 | 1,472 | 61 |
| Both changes, and a rest of 50 ms | 171, 681 | 458 | 204, 196, 401 | 419 | 951 | 766 | 59 |

With both changes a search across a switch takes about as long as the slowest beside it.

### A shorter rest, again not kept
The rest of 50 ms did best for searches, but had the worst write p99 during the copy: 581 ms, against 94 to 250. I took that for chance, and built a rest that
went beyond 50 ms only while the searches that the refresh had let through were still running. It ran alternately with `963f968`, which has
neither change above, on B with 50,000 records. One more run of `963f968`, on the busiest host, was stopped at its time limit.

| | Longest pause | Longest search at a switch | Search p99 before the rebuild | Write p99, both layouts | Cores lost to neighbours |
|---|---|---|---|---|---|
| `963f968` | not measured | 2,308; 1,575 | 546; 656 | 85; 51 | 0.2; 0.0 |
| Both changes, and that rest | 290; 167; 186 | 1,922; 1,894; 1,051 | 572; 1,019; 573 | 876; 857; 76 | 0.4; 0.3; 0.1 |

Ordinary searches gained nothing, and writes were ten times slower in two runs. On a machine with a load over 200, that build also failed 58 searches in a paced
copy, and requests in `SearchSwitchIT`. It had other new work too, an index's checkpoints among it, so the rest is not proved guilty. Nor did it earn its place.

## What is left is the refresh
A script sent 4,000 updates a second straight to an index of 200,000 documents, and refreshed it with rests of 50 ms, for 12 to 20 s on 12 cores of A.

| | Refresh: median, p99 |
|---|---|
| Our settings, three runs as the server warmed | 53, 109; 52, 104; 39, 91 |
| No compound files | 55, 107 |
| One shard for four | 72, 199 |

Of 201 samples of the refreshing threads, 85 were flushing segments, 39 rewriting older segments' soft deletes, and 37 deleting files. Across
those, 52 were walking the stack for OpenSearch's check of file permissions. That check is the server's sandbox, and real clusters have it, so it stays.

**Not tried:** fewer bulks at once. Lucene flushes a segment for each thread that indexed at the same time, and each shard of the dataset has a
courier of its own. [The figures](earlier-figures.md#figures-of-reindex) have the result.
