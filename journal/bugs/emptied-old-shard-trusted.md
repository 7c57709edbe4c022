# `rollback --all` dropped the only copy of an emptied old shard's records
Status: fixed. Row: L11. Checks: `move-emptied-old-shard`

## Who found it
An independent tester (a model), of moves.

## How it showed
After cutover, one of two old shards came back with an empty disk. `status` named it. `rollback --all` was accepted with no
statement, cleared the new store, and that shard's 50 records were in neither store.

## Cause
A detach is held if the old server's latest run is not the trusted one. The run's name is a row in our schema, so an empty
server names none, and the last one seen was still the trusted one. A test covered a wiped server, but its report carried a run's name that no agent sends.

## Fix
`Detaches.latestRun` gives a server that holds nothing of ours a run of its own, `emptied`. Every rule then applies as after any
restart: the command is refused, one that is already committed is held, and the statement names that run and ends the move.
It also holds after the link has reported a detach, since the new store then has the last copy of anything.

## Test
`DetachesTest`: `theNewStoreOfAnEmptiedOldServerIsClearedOnlyOnAStatement` and `norIsItClearedIfTheServerIsEmptiedAfterTheDetach`.

## Cost
Removing a move whose old shard is empty needs `--old-store-lost-nothing`.

## What failed on the way
The first design counted `schema_lost` only in the gate before the command. On reading it, that left out a server which is emptied, or
first seen empty, after the command.
