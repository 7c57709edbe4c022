# The speed of a move

The goal is twice the speed of tuned logical replication with its compare, with a write p99 of 20 ms. **Neither is met**, and nor is a stall
of 50 ms at the first cutover. The reason is that the load and its mirror take about two thirds of the 8 cores before a row is copied.

## Where the time goes

Three runs of the benchmark at its full size, on 8 cores of a virtual machine that ran nothing else. They ended after the last cutover, so
**their histories were not checked**. A sampler read each process's CPU time, and both servers' wait events 50 times a second. They have
the changes of the next section, but for the warming of the verdict's check, and a throttle that did not yet pause to measure afresh.

| | Verified after, s | Write p50, ms | p99 | Longest |
|---|---|---|---|---|
| Before the start | | 1.9, 2.2, 2.0 | 6.7, 5.8, 5.6 | 18, 12, 14 |
| Start to verified | 32.3, 19.6, 21.8 | 10.3, 11.4, 11.8 | 33, 46, 48 | 103, 116, 109 |
| The two cutovers, with 3 s after each | | 6.9, 7.2, 7.9 | 34, 66, 62 | 104, 142, 146 |
| The rollback, with 3 s after it | | 6.1, 6.1, 6.5 | 16, 18, 19 | 45, 39, 38 |

| Cores in use | Old server | New server | Agents | Routers | Controllers | Load generator | All |
|---|---|---|---|---|---|---|---|
| Before the start (first run) | 1.9 | 0 | 1.0 | 0.8 | 0.3 | 0.8 | 4.9 |
| During the copy (second run) | 2.5 | 1.5 | 1.2 | 0.9 | 0.6 | 0.5 | 7.2 |

- **The mirror alone uses up the 20 ms**, as the rollback's row shows. A write waits for the round under way, and then for its own.
- The copy and verification got about 2 cores, so they cost some 17 µs a row. `perf` on the servers is flat, and mostly shows statements
  starting up: no function has over 6%.
- The throttle let a tenth of the writes take over 18 ms. In the first second, cold sessions and the compiler made writes slow while it did
  no work, and it took that for their own level.
- The benchmark's later steps were tried three times on another such machine, whose host was busy. None ended within 190 s: see [below](#runs-that-seemed-to-hang).

## Waits that were removed

They were found by reading and in the servers' logs of slow statements. They were not timed one by one. Together with a new throttle, the
median went from 38 s to 22, and the p99 from 34 ms to 46, so that is no gain at equal p99.

| Wait | Change |
|---|---|
| A courier met a row that a chunk had inserted, and waited for it with the link's lock, which the chunk needs to commit. Every write of the link stood still until the chunk's 10 ms ran out, and the chunk was lost. | The courier gives the lock up after 1 ms and tries again. The chunk waits longer for it, so a slow commit no longer costs a chunk. |
| A record's next write waited until the last had settled. | It waits only where that may be undone, which is after cutover. |
| At cutover the new store had no sessions for clients. Each takes about 30 ms to open and 18 to compile and plan, and did so with the old store closed. | Six are warmed before the close. At 200 writes a second, opening then took 8 ms and the first writes 2 to 5. |
| Any session might be lent to the courier, so each had to compile its functions too. | Couriers have a pool, warmed before the mirror is attached. An agent may now hold 36 connections, not 28. |

Weighed and not built: a guard that only deletes take, since the root's key already makes inserts conflict. A late courier could then put an
older version over a copied one for a moment, which the model forbids. Giving way changes no rule.

## Cheaper rows

Server CPU in ms for 500,000 rows of the benchmark's shape, in chunks of 1,000, by hand-written SQL. One run each, on a busy machine that is
about twice as fast as the one above.

| Step | Now | Other options |
|---|---|---|
| Read out | Records as text: 341 | An array for each column, as text: 300; in binary: 183. An array of records in binary: 234. The scan alone: 53. |
| Store | Parse 458, then insert 643 | Binary `COPY`, all in one: 463. An insert with no primary key: 284, against 544 with it. |
| Digest, each store | Each field's text: 202 | Integers and dates by their own hashes: 163 |

None was kept. Binary `COPY` would save about 1.6 µs a row there, a fifth of what the copy costs. But its transaction spans round trips, so a paused
agent would hold rows that every acknowledgement may wait for. The hash of a `bigint` folds it to 32 bits first, which is a lighter check.

The five calls of a chunk cost as much. With 1 million rows, two streams and next to no load, both servers together took 14.4 CPU seconds in
chunks of 650, which is what the throttle picks, 11.4 in chunks of 1,300, and 10.7 in chunks of 4,000 (one run each, the index included).

## Runs that seemed to hang

Nothing hung. A whole run copies the table twice and reads it four times, and took 215 to 348 s on three machines that ran nothing else, so a limit of 190 s cut it off.
The benchmark now says every 15 s how the copy stands. That showed long stretches at 2,000 to 10,000 rows a second, for "too many writes have lately been near or over 20 ms".
The mirror alone is at that mark, so the throttle's debt seldom clears. The 22 s above came from a throttle that excused a p99 of 46 ms; today's gets 29 ms, and takes 73 s.

## Fewer and larger calls

`pg_stat_statements` over 10 s of a copy of about 45,000 rows a second, on a busy machine. The times include waits for a processor and for locks.

| | Calls | Seconds |
|---|---|---|
| Writes, 2.7 to a call | 7,343 | 8.0 |
| Reads, 2 to a call | 9,752 | 3.6 |
| The courier: take, land and clear | 2,000 each | 4.2 |
| The copy: out and in | 580 each | 4.5, of which the rows' text and insert are 2.3 |
| Verification: two digests and a note | 430 each | 1.1 |

Live traffic is three quarters of it, so binary `COPY` or a cheaper digest could save a tenth at most. Two other changes were tried: a running group keeps the store to itself for a moment,
so that the next is larger, and chunks are longer. Three fleets ran at once, on 8 cores each of one slow machine, and each was stopped after 150 s.

| Head start | Chunk | Thousands of rows copied, 120 to 127 s into the run |
|---|---|---|
| None | 9 ms | 998, 1,046, 917 |
| 3 ms | 9 ms | 1,105 |
| 3 ms | 18 ms | 1,315, 1,260, 1,308. **Chosen**, for moves only. |
| 6 ms | 18 ms | Verified in 90 s, the only run that was |
| 6 ms | 27 ms | 1,300 |

The one good run at 6 ms is too little to choose by, as the row after it shows, and a lone request can pay the head start in full.

## What would close the gap

The peer has no mirror to wait for and no p99 to keep. Half of its time is 24 core-seconds, of which the load takes 15, so the goal needs a
cheaper live write before it needs a cheaper copy. In the order of their likely gain, and at the time all untried:

1. A write that returns its own parcel, with the clear riding on the next one. That makes a round one call where it is three. [Since built](a-writes-own-parcel.md).
2. A throttle that gives up sooner where slowing down does not help. Its fast stretches run at 60,000 to 100,000 rows a second, which would end in 20 to 35 s.
3. Binary `COPY`, and verification in larger chunks than the copy's.
4. At expand, the table is locked for about 35 ms, and each session then compiles for up to 20. The functions could change without that lock.

## Earlier runs, on a busy machine

`bin/bench move --runs 1`: 2 million rows on 8 cores, which other work also used. One run each, the first two before the changes to the text of rows.

| Load average, of 32 cores | Copied | Verified | Stall | Writes resume after a detach | Peer | Offline COPY |
|---|---|---|---|---|---|---|
| 40 to 70 | 30.7 s | 39.0 s | 669 ms | 0.66 s | not run | not run |
| 40 to 80 | 24.0 s | 27.1 s | 91 ms | 0.31 s | 4.2 s | 2.7 s |
| 100 to 250 | 343 s | 350 s; 29.3 s for its re-attach, at about 100 | 155 ms | 0.20 s | not run | not run |

The throttle of that time gave way when the median write rose by 1 ms, whoever caused that, and the peer has no throttle. So these probably say
more about the neighbours than about the code, and the next section counts CPU time.

## Earlier work on the text of rows

One stream passed over 500,000 rows of the benchmark's shape on PostgreSQL 15, in chunks of 2,000 to copy and 4,000 to verify. The times
are the server processes', from `/proc`, and the shares come from `pg_stat_statements` and `perf`. Runs of one version differ by up to 12%.

| Option | Copy, old store | Copy, new store | Verify, both | Kept |
|---|---|---|---|---|
| A `record[]` as text; a hash of each record's text (two runs) | 1.35, 1.35 s | 2.22, 2.21 s | 1.66, 1.62 s | |
| Records joined by a separator, so escaped once; fields hashed in a chain (two runs) | 1.13, 1.16 s | 2.13, 2.40 s | 0.91, 1.01 s | Yes |
| The same with no insert trigger on the new table (one run) | 1.28 s | 1.94 s | | No |

- Writing and parsing text was three quarters of the old store's work and half of the new one's. The second escaping looked like most of
  that, and was a wrong guess: removing it saved 15% in one store and nothing measurable in the other.
- A third of verification was `record_out` deciding what to quote. Hashing each field's text, seeded with the hash so far, needs no quoting.
- The trigger's transition table costs about a tenth of the new store's time, near the noise. Saving it would take one more step under a
  table lock between the copy and verification.
- The index takes 0.4 s, and the agent 0.4 s for the copy.
- A lone routed write costs about 1.6 ms in the old store (half for the write, the rest to take and clear it) and 0.8 ms in the new. It is
  spread over some 30 statements, none above 0.1 ms, and a round shares it among its writers.

That left about 21 CPU seconds for 2 million rows, against the 17 that 8 cores had in half of the peer's time, with nothing for the load.

## A backlog

An unwrapped `UPDATE` of many rows used to hold every routed write of its link until all of it had landed, which past 4 s is a 504. Now a
part of a backlog also takes the records that someone waits for. The new store refuses nothing, so order does not matter there.

| Rows updated | Backlog drained in | Longest routed write meanwhile |
|---|---|---|
| 50,000 | 1.9 s | 63 ms |
| 200,000 | 8.8 s | 87 ms |

The other direction keeps its order, because the old store would reject a write that arrived before one that it depends on.

## A server that is down

Each call waited 3 s for its pool, whose back-off also outlasted the server's return. After one refused connection, calls now try the
server themselves and fail at once. This was not timed.

## Open

Writes and reads stalled for 0.7 to 1.6 s during contract in the first two whole runs, and for 142 ms in the third, with nothing
changed for it. The cause is not known. One
guess is that dropping the old tables slows the disk that both servers share, while the new store commits under its table lock.

The drop now waits until the survivor has left the move. In three quiet runs after that, the longest wait of the whole job was 230 ms, which
fits the guess and does not prove it. In the three latest runs contract stalled reads and writes for 169, 353 and 487 ms, so something is left.

The slow writes of `start` are traced in [a-moves-first-seconds](a-moves-first-seconds.md).
