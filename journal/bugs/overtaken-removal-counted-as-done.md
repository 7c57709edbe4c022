# A removal that another step overtook counted as done
Status: fixed. Row: none. Checks: none

## Who found it
`DeployIT.whatAStatementComputesIsComputedOnce`, once, as it cleared up.

## How it showed
`rollback --all` ended, and the new store still had the move's tables and functions. That store had been killed just after a deploy, and had just come back.

## Cause
A step does nothing if the store's state has changed since it was read, and a removal took that for success. The agents finish a deploy in a store that comes back, which changes its state.
The logs do not show that order, but a test that forces it leaves the same tables.

## Fix
The removal reads the state again, and starts over.

## Test
`MoveRemovalRaceTest`.
