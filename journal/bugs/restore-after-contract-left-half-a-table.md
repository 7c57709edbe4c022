# A shard that was restored after contract kept a half-copied table for good
Status: fixed. Row: none. Checks: `operator-restore-after-contract-half-table`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
After a split's contract had ended, a shard went back to a disk from during the copy. Its new table, the application's only one, showed 0 of 20 records and
refused writes. Each command that `status` advised was refused with `contracted`.

## Cause
Agents copy and verify only under a migration's orders, and those ended with the contract. The shard could neither get a verdict nor contract without one.

## Fix
The controllers keep the dropped layout and the migration's last state with the record of its end. When a shard reports that it still mirrors into the dataset's
layout, they take the contract up again (`Contracts.resumeForRestored`), and all goes as for a restore during contract. It uses only events that earlier
releases replay.

## Test
`ReportsTest.aContractThatHasEndedIsTakenUpAgainForAShardThatWentBackToBeforeIt` failed without it. The check passes.

## Cost
Each contracted split keeps its orders in the controllers' state. `status` shows it in `contract` again for a while, and no other migration of the dataset starts meanwhile.

## What failed on the way
Having the agent finish by itself was dropped on reading: it would lack the amendments, and a declined fence needs a new epoch. Not covered: a split that an
earlier release ended, and a restore that comes once the dataset's next migration has begun. Both still need a later backup.
