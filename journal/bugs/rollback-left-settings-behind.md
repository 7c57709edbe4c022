# A rollback left the new store's settings, roles and rights behind
Status: fixed. Row: A1. Checks: none

## How it showed
After cutover, run `ALTER DATABASE ... SET array_nulls = off` in the new store, past the port, and roll back. Sessions got the earlier setting again, and nothing said so.

## Cause
No trigger fires for a role or a database, so the change cannot be refused. Looks stopped describing the two environments at cutover.

## Fix
Looks describe them until contract, and `Environment.leftBehindIn` makes cutover's comparison. `status` notes each difference with the statement for the old store, and `RollbackGate` refuses a plain rollback and `--all`.
`--detach` asks nothing. The command first waits for fresh looks, as `cutover` does.

Carrying the change was rejected: it needs rights that our role lacks, alters the old server for its other databases, and may bring along the very setting that the rollback is meant to escape.

Cutover ignores a role that only the new store has, and with it that role's memberships. So the way back also counts such a role, if it reaches what moves. A comment of `switchback: may differ` in either store excuses it.

## Test
`DoubtfulDisksTest.aSettingOfTheNewStoreIsNamedWithTheStatementThatTakesItAlong` runs the statement that it is given. `EnvironmentsTest` has seven kinds of change, and core's `DoubtfulDisksTest` the gate.
