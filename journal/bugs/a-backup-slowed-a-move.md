# A backup made a move's writes dearer, and held up its start
Status: fixed. Checks: `scale-open-snapshot-slows-move`, `scale-start-beside-dump`

## Cause
- Beside an open snapshot no vacuum removes cleared entries, and each look at the outbox passed over all of them.
- `start` replaces the generated functions, and their schema has tables, which `pg_dump` holds. The drop waited for it with the writers locked out, again and again: their p99 was 24 times what it had been.
  `status` looked for holders only on the user's tables, and so named our own sessions.

## Fix
Each entry has the id of the transaction that posted it, with an index. A session remembers the least of its snapshot's `xmin` and the oldest entry that it saw, and begins there next time. A backup has no id, so it does not hold that back.

That alone left a write at 2.3 to 5.2 times its cost. `track_functions` then showed 12 ms in the write itself. It looks for its record's other entries with `xid <> 0`, and the plan, made for an empty outbox, read all of
the partial index on `xid`. Searches by key now hide that condition from the planner.

Replaced functions whose tables somebody reads go on the shelf, as they do where an event trigger forbids the drop. A later look drops them.

## Options
- `TRUNCATE` of an empty outbox would wait for the backup too.
- A bound that is stored, or kept by the agent, outlives a restore, and would then hide entries. A session's setting ends with the server, and is tied to the fence's run and stamp for a restore that ends no session.

## What is left
A long transaction that has written does hold the bound back. An index's outbox is as it was.

## Test
`OpenSnapshotTest`
