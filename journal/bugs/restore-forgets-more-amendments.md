# Three more ways in which restored controllers lost an amendment
Status: fixed. Checks: `operator-restore-forgets-contracted-amend`, `operator-restore-then-start-stops-writes`, `operator-restore-forgets-new-partition`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
- A split had contracted, and its table had gained a column since. After the restore, a PATCH wiped the amended field.
- After a restore that lacked an `amend`, `rollback --detach` and `start` were accepted, and then every write got 503.
- The backup was as the manual asks, but the controllers had amended a new partition unasked. The move had `log_behind` for good.

## Cause
All are gaps of [the first fix](restore-forgets-amend.md). The functions that follow an altered table dropped the number that contract had kept. A detached link
reports no faults, so the new store was built at amendment 0 beside an old one at 1. And nobody can take a backup after an amendment that nobody asked for.

## Fix
- The functions that follow an altered table keep the number.
- `start` of a detached move asks an agent, which refuses with `log_behind` if an old shard is ahead.
- A move's shards keep their last amendment and its layout, as a comment in the functions' schema (`KeptAmendment`). If it added no column and left the layout as
  the controllers know it, the link reports `schema_changed`, and the controllers amend unasked. That inspection builds on the stores' amendment, and the new one
  is numbered after it, so a store that is later built afresh gets the lost partitions too.

## Test
`LostAmendmentTest`, whose cases for the first and third failed without the fix, and `AmendmentsTest.oneThatTakesALostAmendmentBackIsNumberedAfterIt`.

## Cost
Each `amend` of a move reads every shard's stamp. Not measured.

## What failed on the way
Merely not reporting a lost partition would not do: the next amendment would take the lost one's number, and no store would carry it out.
A move that is detached before the controllers have taken the amendment back is refused `start`, and needs `rollback --all`.
