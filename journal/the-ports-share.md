# The port's share of a transaction's cost

## The problem
With `bin/bench tpcb`, release 0.6 kept 51 to 54% of the direct rate when adopted, and 4% before cutover. A trial blamed, on the port's side, its own statements, the triggers of an adopted table,
a list of the server's locks at each commit, reads that wait for a round, and looks for orphans. This entry has those. The capture and the landings have their own.

## The roofline
TPC-B is seven round trips. Through a proxy each wakes four threads where it woke two, and 32 clients on 32 cores are bound by that and by the branches' row locks, and not by CPU.
Directly a transaction took 2.2 ms, and adopted 4.4. Half of the router's CPU is in the kernel, and half of that in waking and sleeping. So a proxy that did nothing else would keep some 60%, by our estimate.

Of an adopted server's CPU, by `perf`: the row trigger's condition took 15%, the statement triggers' 9%, and parsing, planning and dropping the port's five statements about 6%.

## What each change gave
Times in µs are of a tight loop in one session, on a busy machine, so only their ratios count.

| Change | Its own gain |
|---|---|
| One trigger on an adopted group's table, whose condition is asked once for a statement | The row trigger's query of `pg_inherits` and the transition tables are gone: 15% of the server's CPU, by the profile. Not timed alone. |
| No list of locks at a commit | 48 µs, against 131 on an idle server and 710 beside 32 clients |
| A read by key asks about its row | 93 µs, in place of a round of the courier's and a call to an agent. In the trial that was 31% against 23%. |
| No look for orphans ahead of a writer's plain writes | Three of TPC-B's six looks. Not timed alone. |
| No Close ahead of each of the port's statements | Five messages for each, and not seven. Not timed alone. |
| Threads: half the cores, from 2 to 16 | On 32 cores, adopted: 43.7% with 4, 49.5% with 8, 51.0% with 16. The trial had 63% with 3 on 7 cores, and 50% with 8. |

The last row is one run of each, of twice 4 s. Those runs kept 9% before cutover and 9% after, with the first part of the new capture. With 16 threads the host was busy before cutover, and gave 4.7%.
A synchronous subscription kept **20%** there (`--peer`), with its subscriber flushing each commit.

## Kept statements: not built
| µs on the server | Parsed each time | Kept |
|---|---|---|
| `LOCK` | 4.4 | 2.5 |
| `SHOW` | 3.7 | 2.8 |
| `SET LOCAL` | 3.9 | 2.3 |
| `SELECT f()` | 9.3 | 6.1 |
| `CALL p()` | 10.5 | 6.4 |

So keeping them would save some 15 µs of a transaction, or by the profile at most 6% of the server's CPU. And we found no way to keep one out of a client's reach:

| Option | Why not |
|---|---|
| Secret names | `pg_prepared_statements` lists them, and any function can drop one and prepare another under its name. The seal's secret would be bound to that. |
| Check the tag or the description | That comes after the client's statements in the same packet have run. After a function's `DEALLOCATE ALL` the commit would fail. |
| A name that SQL cannot spell, cut in the middle of a character | It depends on both encodings, and breaks the listing for the client. |
| The unnamed statement | There is one, and the client has it too. |
| The protocol's call of a function by its number | It can be neither dropped nor replaced. But it takes a snapshot, so cannot take the gate, and its reply is a packet of its own. |

The plans that matter are inside our functions, where they are kept already.

## No list of locks: two wrong tries
A commit must notice a write of a table that has no trigger of ours. Its counts tell, if it knows which tables to ask about.

| Asking about | µs |
|---|---|
| Every relation from oid 16384 on | 470: worse than the locks. A count that is not there costs two searches of shared memory, and most relations are ours. |
| Those that a scan of `pg_class` finds outside our schemas | 150 |
| **Those that `pg_depend` lists for the user's schemas** | 48 |

The trial asked only about oids above the highest that it knew. That misses a table whose transaction commits late, a detached partition, and all after the counter has wrapped.
A transaction that writes a table which stays behind still lists its locks.

## Reads
The port recognises a `SELECT` or `UPDATE` of one table by one column, and the store decides whether that is one row: the column is the key, every name is a column, and no rule, policy, child or trigger of the user's acts.
The list of rows begins anew whenever all that the transaction has read is known to have settled. Behind more than 1,000 unsettled entries any other read is asked about its tables.

- Rejected on paper: asking by table whenever a round is slow. Under overload every reader would list its locks, and slow the round further.
- A first version did not flush the session's counts. `ReadsInAnOutageIT` showed that a read by key was then blamed on the next transaction.

## One trigger
A trial also skipped the condition in the port's sessions. We did not: a dump that is restored under a live session would leave its writes unnoted. The price of the row trigger is that
a large statement between a restart and its readmit is noted row by row. A partitioned table keeps its statement triggers, which its partitions copy.

## What stands in the way
- **Adopted, 55% is not shown.** What is left is mostly the second hop. A `BEGIN` could be answered without waiting for the server, which saves one trip of fourteen, but `now()` would no longer be that moment. Threads that spin would save half the wakes, for a core each.
- **In a move** a transaction took 24 ms, and the whole run kept 10 of 32 cores busy on average. We have no profile of the waits, and take them to be for rounds before cutover, and for row locks that are held across a landing after it.
  In the old store the port's own calls were about a sixth of our functions' time, and the capture a third.
