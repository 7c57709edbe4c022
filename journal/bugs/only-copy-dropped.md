# A step dropped tables without asking what only they held
Status: fixed. Rows: L7, L8. Checks: `move-new-column-dropped` `move-repairs-dropped` `admitted-unfenced-write-dropped` `dba-move-null-key-rows` `write-rollback-drops-column` `dba-rollback-all-drops-added-column` `core-rollback-all-drops-side-table`

## Who found it
Independent testers (models) of moves, of writes and of a DBA's work. The write on a restored disk was admitted in the project's own documents.

## How it showed
Each command exited 0, and afterwards a `pg_dump` of every database lacked a committed value:

- `rollback --all` took the values of a column that had been added to a new table, in a split and in a move.
- It took invoices whose customer had become NULL after a move's cutover, by `ON DELETE SET NULL`, an update or an insert.
- It took the rows of a table that the plan had made beside its layout. A later tester of the core found that one.
- A move's contract took the old store's `repairs`, with a row that a repair had overwritten, or a write that a restored disk had acknowledged.

## Cause
The record was taken for all that the tables hold. `Installer.removeExpansion` and `PostgresLeftovers` dropped the new layout unseen, and every step that
dropped our schema took `repairs` along. `release` did so too, which no check covered.

## Fix
One script, salvage.sql, runs in the transaction of every step that drops a table: a split's `rollback --all`, both ends of a move, a
move's start after a detach, and `release`. (A split's contract has its verdict and its gates for that.) It asks for rows with a value in a column that no record holds, with a null key, in a partition that has not been
carried, or of a record that is listed as different, owed, unsent or written on a restored disk. It also asks for `repairs`, and for later rows of other tables that
the plan made. What it finds goes, as text, to `switchbackkept_<dataset>.rows`, which `doctor` names.

Refusing would have been simpler, but a rollback must end, and a gate on `repairs` would block contract after every repair. The agent sends the script, so it also
runs on an earlier release's functions. There it cannot ask by key, because those do not list each table's key columns.

A move's new store now refuses a row with a null record key (keyless.sql). A plain `rollback` would otherwise go back to a store that never had it.

## Test
`OnlyCopyTest`.

## Cost
A new refusal, of null record keys between a move's cutover and its contract. The copy runs under the tables' lock at a move's end, and before it in a split's
removal. With nothing to keep it reads the catalog, our own lists and any nullable key column. Not measured.

## What failed on the way
The first version told a column's default from a written value, for columns that a plan creates and leaves out of its mapping. The tests showed that `plan` refuses
such a column, so every unmapped one was added later, and all of its values count.

One case is left. If the old store comes back on a disk from before `start` only after the move has ended, nothing drops its tables, and nothing fences them either.
