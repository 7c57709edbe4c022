# An old store that came back empty was never readmitted
Status: partly fixed: somebody must make its tables again. Row: H10. Checks: the checker of promises, with the fault `empty main`

## Who found it
docs/moves.md admitted it, and an independent tester (a model) made it a fault of the checker.

## How it showed
An old shard lost its disk during a move. The new store had every record, but the link stayed closed until a backup was restored. With no backup, there
was no way on that kept those records in service.

## Cause
Nothing installs a move on a server that does not hold the dataset. And a readmit compares only versions, which the records that nobody has written lack.

## Fix
While the link's new store has finished its copy, the agent looks each second for the dataset's tables on the emptied server. If they are there with the plan's fields, have a key
and no rows, and nothing of ours is there, it adopts them at epoch 0 and unadmitted. The server is then like a disk from before `start`. In its readmit it is also sent each record
of which it has no version. The epoch 0, with no mark beside it, tells any later readmit that this has not finished, so a crash cannot open a half-filled store.

The model has the switch `EMPTIES`, and the mutant `no-fill`.

## Test
`MoveRestoreTest.anOldStoreThatHasNothingButItsTablesIsFilledFromTheNewOne`, with two links, before and after cutover. It failed without the fix.
On a fleet, one of two old shards was emptied after cutover and an `amend`. It had 25,000 records with child rows, a trigger, an enum and a sequence. It served 7 s after its
tables were made, with the same rows, and `verify` and `rollback --all` passed. The checker, which makes no tables, still reports the stall.

## Cost
One query a second while a shard is empty, and one more in the readmit of a disk with no mark.

## What failed on the way
Making the tables unasked was dropped. The move's design has the new store's statements, which lack the old one's foreign keys and the triggers that stay, and has none for
a table that the plan reshapes. An empty server is also most often one whose restore is about to begin, and tables of ours would be in that restore's way. And
`move-emptied-old-shard` rightly wants `rollback --all` refused for as long as nobody has seen to that server.
