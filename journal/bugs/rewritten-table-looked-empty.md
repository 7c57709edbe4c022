# Through the port, a rewritten table looked empty
Status: fixed. Check: `history-rewritten-table-looks-empty`

## Who found it
An independent tester (a model). Torture had shown it too, and [was eased](torture-blamed-us-for-a-rewrite.md).

## How it showed
A REPEATABLE READ block that waited behind a rewriting `ALTER TABLE` found no row, and got no error if it ended with `ROLLBACK`.

## Cause
Only `before_commit` looked, after the rows had gone out. It was also skipped for a sealed commit, and for a lone statement once the session had changed its level.

## Fix
At the end of each request of such a block, the port asks whether a table that it has locked has another file than its snapshot knows, and gives `40001` in place of the rows.
Asking about every table would have failed a report for an unrelated `TRUNCATE`. The seal and those lone statements now check too. Torture rewrites beside open snapshots again.

Locking all tables before the snapshot was not built: it would hold up DDL on tables that the block never uses.

## Cost
One `SHOW` for each block, in its first packet. Above READ COMMITTED, one more round trip, and a scan of `pg_class` for each request. They were not timed.
`VACUUM FULL` cannot be told from a rewrite, and so gives `40001` too. Rows that have had to be sent early are followed by the error.

## What a tester then found
The commit asked about every table, so an unrelated `TRUNCATE` now failed more commits. A role that may not read `pg_locks` got `42501`. A `ROLLBACK TO` hid the read.
The commit now keeps to tables that were locked or scanned, and the port reads `pg_locks` only after a rewrite, and if it may.
The counts of scans can include the session's last few transactions, which can give a needless `40001`. `RewrittenTablesTest` failed for that when the port went by them too,
so it goes by them only once the transaction has run something other than a plain query, which may have given a lock up. Pages count beside scans, since the snapshot knows no rebuilt index.
A test for the role without `pg_locks` then showed that a `READ ONLY` block still got `42501`, from the question about its advisory locks. Both questions now call the function behind that view.

A later tester showed that rows which a pipeline fetches by a Flush go out before the check, and that an error which comes of the empty table is passed on as it is. Both stay:
a failed transaction can be asked nothing, and the port sends a pipeline's replies as they come once it has seen a Flush.

## Test
`RewrittenTablesTest`, and `GateTest.aSnapshotFromBeforeARewriteCannotCommit`. The seal's check has none.
