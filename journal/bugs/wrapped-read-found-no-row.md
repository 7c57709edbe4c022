# A wrapped read in a split found no row for a record that existed
Status: open. Row: none. Checks: none

## Who found it
The independent check of the promises, seed 95442395, at 5d57f80b, on a machine with a load average of up to 350.

## How it showed
One of 169,509 reads, by wrapped SQL, found no row for a key that had been written 40 s before. Later reads had the same value again. That breaks P2, P3, D2 and D36.

## Cause
An `ALTER TABLE` that rewrites the table had begun on that shard 50 ms earlier, so D27 is broken too. The check's judge (a model) thinks it likely that the read had a REPEATABLE READ snapshot from before the rewrite,
to which PostgreSQL shows the table as empty. The record has no isolation level, and it was not reproduced.

## Fix
If that was the cause, [this one](rewritten-table-looked-empty.md).

## Test
None.
