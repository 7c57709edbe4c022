# A rollback reverted what was loaded with our triggers off
Status: fixed. Checks: `ops-rollback-reverts-unfit-load`, `ops-rollback-skips-repair-after-restore`, `group-direct-write-with-triggers-off-lost`

## Who found it
An independent tester (a model) of the operator's tools, and we ourselves in a move.

## How it showed
After cutover, rows were written under `DISABLE TRIGGER USER`. `rollback` exited 0 and readers got the earlier rows: always in a move, and in one database if the old table could not hold a value, or the shard had been restored from a dump.

## Cause
A move's rollback never asked. In one database a repair that left differences counted as done, and came after the fences. A restore renumbers every trigger, so the old tables counted as loaded too, and nothing was repaired.
The check of that last case already passed for a swapped name, but a split still lost the rows.

## Fix
A move's new store keeps the same marks of our triggers. While the new layout still serves, every rollback repairs the old one from it, and stops with the keys if a record is left. A new store that 0.5 has cut over counts as loaded.
A trigger that has only a new number counts as restored, and not as loaded. If both layouts of a split were loaded, the rollback lists the differences, so that `--all` keeps those rows.

## Test
`MoveWayBackTest`, and three cases of `WayBackTest`.

## Cost
Such a rollback takes as long as an unthrottled verification. A value that the old table cannot hold bars it until that value is changed.

## What failed on the way
A check constraint would refuse such a value as it is loaded, but the application would see it, and it could not stand for a unique rule. A move first noted its progress under the fingerprint, which every `TRUNCATE` moves.

## What is left
A rollback that came with a readmit, or whose new store was silent, carried nothing. [That has its own entry](load-left-by-a-closed-store.md).

## What a tester then found
An independent tester (a model) left the load's transaction open. No mark showed it, the rollback went on, and `--all` dropped the rows. A rollback now waits for whoever has changed one of our triggers.
A load that permuted 1,200 unique values was mended 500 at a time, and never fitted. A chunk of 5,000 now goes as one transaction. A larger permutation still stalls, and why no refusal showed was not traced.
