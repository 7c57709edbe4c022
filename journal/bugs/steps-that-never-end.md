# Three steps wait until an operator has removed a cause
Status: open. Row: admitted entry 50. Checks: none

## Who found it
The project's own documents admitted them.

## How it showed
Only the first was reproduced: a move's new store behind PgBouncer, with a `statement_timeout` of 2 s and an index that takes 4 s. The agent reported
"canceling statement due to statement timeout; remove the cause, and the step is tried again; or run rollback --all".
The others are an event trigger that forbids `CREATE` and `ALTER`, and a shard that is restored during contract to before the migration.

With an event trigger in both stores of a move that refuses every DDL statement, `rollback` and then a detach both ended, and writes went on. Only the removal of our objects needs DDL.
In a split that has been cut over, such a trigger halts `rollback --all` with `step_failed`, and routed and plain writes go on.

## Cause
`CREATE INDEX CONCURRENTLY` cannot run in a transaction, and a pooler lends a session only for one. So the agent cannot lift the role's limit.

## Fix
None. Each halt is named and has a way on, and `doctor` gives the statement for the first.

## Test
None.

## Cost
None.

## What failed on the way
These were rejected by reasoning.
- Refusing at `plan`: it cannot tell how long an index will take, so it would refuse every move under such a role, also the many that work.
- Sending `SET`, the build and `RESET` in one round trip: after a failed build the `RESET` is skipped, and the pool's next client would have no limit.
- Building without `CONCURRENTLY`: every acknowledgement waits for the new store, so writes would stop for the whole build.
- The event trigger is the database's own rule against our role, and a disk from before the migration lacks what contract needs. Neither is ours to get round.
