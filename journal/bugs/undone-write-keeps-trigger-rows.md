# An undone routed write kept what its trigger had written
Status: open. Row: new. Checks: `core-undone-write-keeps-trigger-rows`

## Who found it
Two independent testers (models), of the core and of the clients.

## How it showed
A move's plan gives the moving table a trigger that writes a table of the new store's own. After cutover a `PUT` that the old store rejects gets 422, and the trigger's row stays.
One that meets a lock in the old store is undone and sent again, so one 201 leaves several such rows. A wrapped write under a deferred trigger gets `23000`, and keeps its row too.

## Cause
An undoing puts back only the dataset's records. `end_undoable` marks a transaction that has written other tables, so that it is told of an unknown outcome. Routed writes never call it, and the wrapper calls it before deferred triggers fire.

## Fix
None was attempted. Routed writes could be marked too, each in a transaction of its own. But a marked write that meets a lock in the old store holds up its whole link for as long as the lock lasts, which
a tester showed with wrapped SQL, and marking would spread that to every routed write under such a trigger. The two need one fix.

## Test
The check, which is expected to fail.
