# A restored new store cannot undo a write that was in flight at its backup
Status: open. Row: none. Checks: `core-restored-new-store-cannot-undo`

## Who found it
The tester of the core (a model), at 8ff4ad2c, first in a run under load.

## How it showed
The backup held a write that the old store went on to reject. That record later took a unique value which another had given up. After the restore the link answered 503, and plain `rollback` timed out. `--detach` was not tried.

## Cause
By the tester's reading, the readmit undoes before it catches up, so the old store's record clashes with a row that is merely outdated, and `put_back` raises.

## Fix
None was attempted: it was found after the last change of behaviour could be tested.

## Test
The check, which is expected to fail.
