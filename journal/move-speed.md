# The speed of a move

The goal is twice the speed of tuned logical replication with its compare. **It is not met.** On a quiet machine three runs took 30, 38 and
45 s against the peer's 4 to 6, with a write p99 of 27 to 36 ms. That is far more than the CPU time below explains, so the throttle is the
first suspect: on a busy machine it sat at one stream or less, since settling alone raises the median by more than the 1 ms that it allows.
No other run below was on a quiet machine.

## Whole runs

`bin/bench move --runs 1`: 2 million rows on 8 cores, which other work also used. One run each, the first two before the changes below.

| Load average, of 32 cores | Copied | Verified | Stall | Writes resume after a detach | Peer | Offline COPY |
|---|---|---|---|---|---|---|
| 40 to 70 | 30.7 s | 39.0 s | 669 ms | 0.66 s | not run | not run |
| 40 to 80 | 24.0 s | 27.1 s | 91 ms | 0.31 s | 4.2 s | 2.7 s |
| 100 to 250 | 343 s | 350 s; 29.3 s for its re-attach, at about 100 | 155 ms | 0.20 s | not run | not run |

The throttle gives way when the median write rises by 1 ms, whoever causes that, and the peer has no throttle. So these probably say
more about the neighbours than about the code, and the rest of this page counts CPU time.

## Where the CPU goes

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

That leaves about 21 CPU seconds for 2 million rows, against the 17 that 8 cores have in half of the peer's time, with nothing for the load.
Tuning cannot reach the goal. Not tried: a binary form for the copy, which would remove most of the text's cost but needs `COPY` or the
driver's internals, and a fallback for types without one; and other chunk sizes, since a chunk's fixed cost measured under 1 ms.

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
fits the guess and does not prove it.
