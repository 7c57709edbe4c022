# A sequence that stayed in a move's old store could run into the new store's ids
Status: partly fixed. Row: admitted entry 31. Checks: none

## Who found it
The project's own documents admitted it, with three other rules that weaken at a move's contract.

## How it showed
A sequence fed a moving table and one that stayed. After contract, the old copy gave out a value that the new store had given. The test moves the sequence there with `setval`.

## Cause
Contract lifted the `MAXVALUE` that kept the old copy below the new store's block.

## Fix
The old copy keeps it. A write that is in flight at contract now gets the old store's word first: see [contract-lets-rules-lapse.md](contract-lets-rules-lapse.md).

## Test
`ContractGateTest.aSequenceThatStaysNeverReachesTheIdsOfAMovesNewStore`, which fails without the fix.

## Cost
Inserts in the table that stays fail once the sequence gets there, which is at least a quarter of its room or 10^9 values on. `plan` says so. A design of format 1 does not give the block's start, so its sequence is left as before.

## What is left
A foreign key to a table that stays or between shards, and a unique rule across new shards, end at contract. PostgreSQL enforces neither across databases, and after contract no write of ours passes through both.
`plan` names each such key. They were not reproduced again.

## What failed on the way
Nothing.
