# What a write under an index costs
A lone routed write under one index cost PostgreSQL ten times a plain `UPDATE`. It made three calls: the write, a take that read the record
back, and a clear. And the agent polled whether or not anything had changed: the outbox 40 times a second, the shard's state 5 times, and its
catalog twice.

All figures are CPU time on four cores of a shared, busy machine. Its microseconds moved by a factor of two between runs, on the twin too.

## Where the document is made
One connection for each row, taking turns for 700 writes of a record with 12 pay periods. None of these includes the clear.

| | µs | |
|---|---|---|
| A plain `UPDATE` | 366 | |
| The one-record write, with no index | 1,003 | Before its settings moved to the session |
| The same, posted to an outbox | 1,074 | |
| And then the courier's function for many records, in the same round trip | 1,460 | It needs no hook, but reads the record and its version again. Only a trial. |
| And the document made from the record in hand | 1,215 | **Chosen** |

The outbox stays. It is the cheapest part, and drains, checkpoints, suspensions and tombstones rest on it. So a handed document is only a short cut,
and an agent may forget it at any time. [feed.pml](../spec/feed.pml) has the rules. With three writes it did not finish in 87 million states.

**A trigger may write another record**, which the writer has always waited for too. We could have refused the short cut to every table with a
trigger or a cascading key. Instead the outbox's trigger notes what the transaction has posted, so an `updated_at` trigger loses nothing. A deferred
trigger fires after the documents have been returned, so it sends a notice, which reaches the agent with the commit.

**A wrong guess.** Posting first seemed to cost 470 µs, and we blamed the trigger's `WHEN` clause. It cost the same with the trigger disabled. The
index's guard against `TRUNCATE` had counted as a trigger of the user's, which sent each write the slow way.

## Polling
The looks now rest on the same watch as a shard's. The outbox is read less often the longer it has held only handed documents, down to five times a
second. The price is that plain SQL's first write after a lull may take 200 ms to reach the index, and not 25.

| `bin/bench cost --only index` | Ratio | Ours; the twin's, µs | All nodes, µs | Writes a second |
|---|---|---|---|---|
| Before, `f13b8b38` | 10.5 | 3,021; 287 | 11,610 | 74 |
| The one-record write, with documents handed over | 8.3 | 4,033; 485 | 19,570 | 50 |
| And looks at rest, with statements' times logged in part of the run | 4.6 | 2,642; 569 | 18,887 | 46 |
| In turn with the next row: `f13b8b38` | 11.1, 11.8 | 5,972, 4,788; 540, 406 | 22,640, 18,530 | 44, 50 |
| `0e4528df` | **3.6, 3.5** | 1,922, 1,704; 539, 487 | 12,730, 12,490 | 55, 55 |

The last row also has the cheaper routed write, router and idle agent of the same release. At this slow pace each request carries much of the polling.

| Cores, for 15 s of an idle index on two shards; one run | PostgreSQL | The agent | OpenSearch |
|---|---|---|---|
| `f13b8b38` | 0.218 | 0.345 | 0.225 |
| `0e4528df` | 0.026 | 0.139 | 0.158 |

## Left as it was
- Groups, batches and plain SQL go by the outbox, and a large statement is still posted row by row.
- Running the JDK's HTTP client on the caller's and the selector's threads cut a call to a stub from 1,570 to 1,100 µs. We did not take it, because a slow
  name lookup would then escape the call's time limit.
