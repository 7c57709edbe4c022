# A read showed a write that a restore then took away
Status: fixed. Found by `bin/torture --seed 12773 --duration 3m`, on a very busy machine.

## How it showed
Ten violations of P3 on five wallets, in a group that had not been cut over. Each names a read through the port that showed more than later calls and the last reading did.
No acknowledged write was missing.

## Cause
The five reads had waited for writes to settle, and were let go when the new store died, since before cutover reads are answered while it is down. Those writes had one copy.
Eight seconds later the old store was given an earlier disk. Routed reads never had this fault: they name their record, and only one whose last write is unsettled is refused.
The port does not know which rows a query saw. And under traffic there always are such writes, since the first commits after the crash are what discovers it.

## Options
| Option | |
|---|---|
| Let the checker excuse it | A client may have acted on what it read. |
| Refuse every read while the outbox has an entry | One write in flight would stop the whole database's reads until the detach. |
| Keep a second copy in the agent | It has no disk, and a readmit may be run by another agent. That makes the fault rarer and no more. |
| Read in the snapshot of the last round | A lone write is acknowledged with no round, so that snapshot would hide acknowledged writes. |
| Land first and commit second, as after cutover | Production's rows would stay locked for each trip to the new store. |
| Refuse by table | Right, but the busiest table is always among them. |
| **By table, and by row for a lone read** | Chosen. |

Only the last was built.

## Fix
The agent now tells a reader at once that the new store is down, and the port asks the old store for an alibi.

- **By table.** A transaction's locks tell which tables it has used, but a function's exception block gives those up and keeps what it read. The counts of scans outlast that, but miss a
  parallel worker's. So both are read. The counts run on until the server flushes them, which can blame a transaction for an earlier one, so each question forces a flush.
- **By row.** PostgreSQL keeps an account of what a SERIALIZABLE transaction has read, and of where it looked in vain. A lone read runs again as one. A second transaction reads
  the unsettled records, and the two accounts are compared. A search of any other index than the key's counts as a meeting, because the value that a write replaced is gone.
  A block is not run so: one snapshot for all its statements could hide a later commit from it.

Results are held up to 8 MB meanwhile, since the question can be put only once they are whole. With both stores up the same question spares a round for a transaction that wrote only tables that stay.

At first every lone read ran again, though its first run had committed. `pg_advisory_unlock` then answered false, and by our reading a `FETCH` from a held cursor would skip rows.
A statement that changes its session now runs once, and has only the alibi by table. One that hid such an effect in a function, or called `pg_notify`, still ran twice.

| Option for those | |
|---|---|
| Roll one of the runs back | A session's lock outlasts that. |
| Run each lone read as SERIALIZABLE from the start, once the outage is known | A function that takes a lock and then reads would see an earlier snapshot, and the reads that discover the outage would fail. |
| **Ask the store whether the text can reach a volatile function**, by name or through a view, a policy, an operator or a cast | Chosen, and the only one built. Only if it cannot does the read run again. |

A refusal after the commit would have had the client repeat the effect. So a lone read that shows a call now commits only once it may be answered, at the cost of one round trip to the old store.
If a view hides the call, the session's first such read gets `08007`, and its later ones wait like the others. A function that is declared `STABLE` was at first taken at its word, though it can call a volatile one.
The question now goes on through the text of each function of the user's (`GateTest.aSecondRunShowsIfAStableFunctionCallsAVolatileOne`). One in C has none.

## What it costs
While writes are left unsettled, scans of their tables and blocks that use those get `40001`. So does an error, since a failed transaction can be asked nothing.

## Test
`ReadsInAnOutageIT`, for an update in a dataset and a delete in a group. Before the fix it was shown the write.
