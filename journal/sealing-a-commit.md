# Committing after cutover with nothing to undo: the stores' half

## Problem
Between a move's cutover and its contract the old store has the last word, since its keys and triggers stay behind. The new store used to commit first, and a
refused write was then undone. An undoing can put back records and nothing else. So a listener heard of writes that never stood, a trigger's row in another table outlived
its write, and a rule that only the new store had could block the undoing for good. Each had a patch: a table of unique values held back, a guess from a trigger's
text at what it reads, a second kind of outbox entry, a mark in every reply. Seven checks of known bugs still failed, and all had this one cause.

[The agent's half](holding-a-commit.md) has its own entry.

## The orders that we weighed
The first two columns' failures were seen in a prototype. The rest is reasoned.

| | Always prepare | Only hold | New store first, both open | Commit, then undo | **Hold, and prepare where that would be wrong** |
|---|---|---|---|---|---|
| `NOTIFY`, temporary tables, held cursors | **Abort** | Work | Work | Heard or kept though undone | Work |
| SERIALIZABLE | Exact | **2.9% of contended commits failed after landing** | Exact | Exact, after a wait | Exact |
| Other tables, if the holder dies | Atomic | Torn | Atomic | Torn by any refusal | Atomic |
| A holder dies | Its rows wait | Its locks vanish unnoticed | Lands again, and may be refused | Nothing | Open writers get `40001` |
| The old store's rules | Judge first | Judge first | Judge first, but a paused agent holds production's locks | Judge too late | Judge first |
| A restored store | Readmit | Readmit | Can stick | Can stick | Readmit |
| A large transaction | Holds its rows | The same | The same, in both stores | Stalls its link | Holds its rows |
| Behind PgBouncer | Pin always | Works | Works | Works | Pin to prepare |
| A server setting | Required | None | None | None | For some transactions |

Also dropped: preparing in the old store, which needs a restart of production; replacing `pg_notify`, which misses `NOTIFY`; and `postgres_fdw`, which needs an
extension and still loses commits. Aurora, Azure and Cloud SQL document `max_prepared_transactions` as the customer's to set. We tried none of them.

## The prototype's figures
PostgreSQL 15 on three cores of a busy machine, `fsync` on, orders taking turns in short blocks. CPU is both servers'. "Network" adds 0.5 ms to a round trip. Trust the ratios.

| | Plain | Commit, then undo | **Held** | Prepared | Both open |
|---|---|---|---|---|---|
| Round trips, flushes | 1, 1 | 3, 2 | 3, 2 | 4, 3 | 5, 2 |
| A lone write, µs of CPU | 88 | 885 | 851 | 1,087 | 968 |
| In a group of 8 | 19 | 157 | 156 | 182 | 168 |
| In 10,000 rows | 6 | 49 | 42 | 42 | 49 |
| 16 clients: µs, flushes a write | 114, 0.3 | 993, 0.9 | 1,160, 1.0 | 1,361, 1.5 | 1,140, 1.3 |
| Median with network, ms | 1.1 | 3.9 | 3.8 | 5.2 | 5.5 |
| A hot key with network, writes a second | 2,764 | 213 | 229 | 169 | 280 |
| The same, 16 writes a commit | 9,199 | Not allowed | 2,336 | 1,839 | 1,879 |

The order alone saves nothing. Grafted onto the product's functions, with `fsync` off, the undoing's checks and the outbox went too. In units of a plain `UPDATE`, over two runs, a routed `PUT` fell
from 12.8 and 14.3 to 9.4 and 10.5, and an `UPDATE` by SQL from 39 and 43 to 29 and 31. SQL on a hot row is as slow as before. The built code has not been timed in this way.

In 20 s of faults 270 holders were cut off beside two resolvers. All 12,518 acknowledged writes stood, none of 4,361 refused ones did, and the stores ended equal. The prototype's
model held in nine scenarios and 37.6 million states, and caught its 18 mutants. No standby was promoted.

## Noticing a lost commit
A held transaction that dies after landing frees its locks, and the next writer misses it. Versions cannot tell, since that writer may write other records: the prototype booked
a desk twice. The mark must outlive a rollback and be seen past every snapshot, and only a sequence is both. So each seal leaves its xid in a **slot**, and fails if any slot of its link holds an
aborted one, or if a commit was rolled forward since it began.

| What we changed from the prototype | Why |
|---|---|
| Slots are logged sequences | A readmit empties them anyway, so nothing rests on a crash doing that. |
| They are emptied as a readmit ends, not as it begins | `setval` is not rolled back. A beginning that failed would leave an open fence with no slots. |
| Each link has its own, 16 to 64 | One old shard's outage would otherwise stop every link of a merged server. |
| A slot holds the innermost savepoint's xid | An error there frees that savepoint's rows, while the top transaction is still "in progress". |
| A transaction's keys wait in the table of steps, not the outbox | That index begins with the xid, so no seal or read passes over others' dead rows. A lone routed write notes nothing. |
| The seal asks for a pass that only agents can read | The port's statements run as the application, and a parcel has whole records. Refusing roles without `SELECT` would have shut out insert-only roles and row security. |
| A transaction that wrote other tables and cannot be prepared is refused | The prototype held it, and a lost commit would have dropped those rows. |

## Traps, and the test of each
| Trap | What we do | In `SealTest`, unless named |
|---|---|---|
| A commit with no seal has one copy | A held cursor fails it. A deferred trigger went off at the holder's own `SET CONSTRAINTS`. | `noCommitGetsPastTheSeal` |
| Only the preparing role may finish | The resolver takes that role. The seal refuses if it could not. | `noRolePreparesWhatTheAgentsCouldNotFinish` |
| PgBouncer takes the session back at `PREPARE`, and waiters then fill its pool: 5 commits in 3 s | A `BEGIN` follows in the same packet: 1,237 commits | `PreparingTest` |
| A restore revives a prepared transaction | It is finished only in the run in which it was seen | `anOrphanThatIsPrepared...` |
| Deferred triggers would run as our role | The holder fires them | `aDeferredTriggerRunsAsTheWriter...` |
| `synchronous_commit` is off | The seal turns it on | `aHeldCommitWaitsForTheDisk...` |
| A group's second write of a record excuses its first | Each is a step | `WholeTransactionTest` |
| Landings queue for the row that notes sequences | They note a value up to 1,000 ahead | `landingsThatDrawIds...` |
| A misfit would read as absent | A roll forward keeps none, and asks for a readmit | `oneThatARuleRefuses...` |
| `repair` and `amend` write in the new store too | They seal. An amendment's swap only notes what is owed, since the stores then differ in it. | `AmendTest`, `MoveTest` |

A reviewer (a model) found two holes in the built code. A `DO` block that ran `CLOSE ALL` and then `COMMIT` was acknowledged with one copy, since the cursor was the only guard. We had
judged that to need two faults, but the port runs such a block with no transaction of its own. A write now also needs the gate's lock, which only the port's blocks have. And a user's held cursor runs at
the commit, after the landing, where its error made a lost commit. So, unlike in the first table, the seal refuses a transaction that leaves a new one open.

One wrong guess cost a hang: a sequence with a negative `MINVALUE` starts there, so the count of used slots never reached 1.

## Taking over
An earlier release may leave committed writes in the new store's outbox. We could have kept an undoing for them. Instead both stores keep that release's functions until the outbox is empty,
and the agent calls its `take`, `land`, `undo` and `clear`. The new store's are replaced under its fence lock, and the old store's after those of all its new shards. `TakeoverIT` has a
refused and two accepted writes in flight, on one link. A disk that is restored with a refused write in its outbox has no undoing left, and needs `rollback --detach`.

## What it costs
- A lost commit fails the server's open writers with `40001`, and its notifications are lost.
- SERIALIZABLE writers all use the last page of the steps' index, so two that overlap can fail each other though they share no row. Two transactions of two statements each did so at the first try.
  Finding a transaction's steps by their `ctid` would take no predicate lock, but the list would live in a setting, which `RESET ALL` empties. It is not built.
- Each seal reads `pg_locks` to learn whether other tables were written, since even a column's default can write one.
