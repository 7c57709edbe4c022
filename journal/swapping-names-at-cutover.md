# Swapping names at cutover
## Problem
[A table that keeps its name](keeping-a-tables-name.md) took it only at contract, so the window tested nothing. Gitea ran well through
one, and then could not start on its partitioned `action` table, with no way back.

Renaming is the easy part. The generated functions are not symmetric: a routed write stores the old tables first, only a writer of the
old tables may leave a record invalid until its commit, and a writer of the new ones gives up on a busy record after 500 ms.

## Options
Only the last was built. The others were judged by reading the functions.

| Option | Outcome |
|---|---|
| Rename, and keep each layout's role. | The application's writes would take the path meant for occasional ones. A `BEFORE` trigger on the named table would fire inside a routed write's mirror, which then finds that the row does not read back. Row mirroring would be needed twice. |
| Rename, and make the functions under the lock, as contract did. | Making them is most of a step's time, and everyone would wait for it. |
| Rename, and make the functions of the reverse migration beforehand. | Chosen. The table with the name is always "old" to the functions, so every rule for triggers, cascades and deferred keys holds as it did. `TwinTest` passed unchanged. |

The old table waits in the schema that the new one has left. A schema of its own would read better, but facts, amendments and the
list of tables all go by name, and this way none of them changes. The cost is that `switchbacknew_` holds the old table in the window.

Records take the new types with the name. Keeping the old ones would have spared an index its catch-up after a real change of type, but then
clients of the record API would still meet the change only at contract.

## How the functions come first
They are generated from the tables as they will be called. Function bodies are bound when they run, so only the views need today's names
(`TradedNames`). The swap's own statements are written before the lock too. Under it, two sums over the catalog show that nothing has
changed since, and the rest is one round trip. The facts are read once more there, and the verdict gets the new fingerprint.

The names follow the shard's fences, not a command. So a restart, a restored disk, a declined cutover and a second agent need nothing of their own.
No rule between stores changed, so neither did the models or the simulator.

With pgbench's accounts, two foreign keys and a view, the slowest of 500 reads a second took 22 to 46 ms in seven swaps, and the slowest of 200
writes 34 to 75 ms. That was one run, on a busy machine. Before it, writes took up to 390 ms: each session's first one had a catalog query compiled by JIT.

## What the way back needed
- **The window's DDL now lands on the new table.** Waiting for `amend` would have left `rollback --all` stuck, since nothing can be amended
  by then. So the shard works out its own amendment, and repairs from the new table if our triggers were off there. What no amendment
  carries is copied under the lock, by `rollback --all` only.
- **A view does not survive two printings.** `total::bigint * 1000000000` loses its cast once `total` is `bigint`, and would overflow
  after a rollback. Each swap forward keeps the first text, and a digest that tells whether anyone has changed the view since.
- **Verification runs backwards too.** The old table's `1.5` or `{"b":1}` is not what the new one's values give, and neither is a row
  that the plan normalizes. They are no differences.
- **A rollback is reported before its rename,** and that ended its leave to cancel sessions. The shard's facts now say that it is renaming.

## Wrong guesses
- That a view is always locked before its table. Three clients that read the table and then the view kept a cutover from ending in 20 s.
  The order now alternates, and one turn tries all eight.
- That the list of keys to validate could go on being a table that comes and goes. It now exists in the window, and `pg_dump` by a backup
  role failed on it. It is part of the stored schema.
- That a removal could always swap back first. Making two layouts' functions attaches a partition, which an event trigger on `sql_drop`
  takes for a drop. The removal then swaps in its own transaction, as it does on a disk from a migration that has ended.

## What is left
- A plan that also drops columns of a kept table swaps at contract, because a mirror can only fill whole tables. `plan` warns of it.
- A finer type no longer rounds as the old one did, so `0.1` in a column that was `real` is refused until contract. Rounding it for the
  old table would make a rollback lose what was acknowledged. `plan` warns of it.

## Gitea
Four clients ran through start, cutover, rollback, a second cutover, a rollback beside a held table, and `rollback --all`. None of 5,942
requests failed. In the window `gitea migrate` stopped with `Unknown col user_id seq 0, in index c_u of table action`. After the rollback it started, and
after `release` the schema was as before.
