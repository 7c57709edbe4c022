# Four kinds of older snapshot found a swapped table short or empty
Status: fixed, but for a standby that gives no feedback. Row: F2. Checks: `peak-snapshot-misses-corrected-misfits`, `peak-imported-snapshot-finds-table-empty`, `lead-standby-report-finds-swapped-table-empty`, `peak-removal-snapshot-misses-values`

## Who found it
Independent testers (models), by reading the code and then on running fleets.

## How it showed
With no fault and no error, a REPEATABLE READ report counted 450 of 500 orders after misfits were corrected, none when it had imported its snapshot or ran on a standby, and none of an added column's values after `rollback --all`.

## Cause
- The wait counted from the verdict, which may be given beside misfits.
- It listed the older transactions once for each verdict, so a later one with the same snapshot passed.
- It looked only at the database's own sessions.
- `rollback --all` copied values in the swap's own transaction, and waited for nobody. An added generated column rewrote the old table there, which then looked empty.

## Fix
All three paths that swap names call `OlderSnapshots`, and ask again under their lock.

- It counts from the last transaction that gave the waiting tables something late. Whatever clears a misfit or a difference now leaves a row in `caught_up`.
- It asks for sessions, senders and slots, and stores no list.
- `LateValues` adds the columns and copies their values in an earlier transaction, and a trigger keeps them current. The swap compares them once more, and if any differ, it copies and waits again.

## What failed on the way
- **To count from the raise of the fences** needs no table, but every cutover would wait for every open report, and up to 10 s for each standby's feedback. It serves only a shard that still has the functions of 0.7.
- **To wait until no snapshot looks old** is exact. But one long writer in any database makes each new snapshot look old, so overlapping short transactions would hold a cutover up for as long as it lives.
  An import needs its exporter alive. So the step waits for those that look old, three times over. Only a snapshot that is exported anew and handed on three times within those waits could pass.
- **To take the lock of `rollback --all` only while nobody has a snapshot** misses each transaction that begins during the lock, and under traffic some always do.

## Cost
A long transaction that began after the verdict, but beside a writer from before it, cannot be told from an importer, and is now waited for. A cutover just after a verdict waits for a standby's next feedback, 10 s by default.
A slot whose standby has gone holds a swap up, and `status` names it. `rollback --all` with such columns scans the table under its lock twice, and not once.

## What is left
Without `hot_standby_feedback` the primary knows nothing of a standby's snapshots. PostgreSQL's own rewrites have the same gap.

## Test
`OlderSnapshotsTest` and `StandbyReportIT`. The first one's earlier case let a later snapshot pass beside a long writer. It is now two: a later snapshot with no such writer, and overlapping short ones with it.
