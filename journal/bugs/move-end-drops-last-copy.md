# The end of a move dropped the last copy of writes, if the surviving store had just been restored
Status: fixed. Row: new. Checks: `core-contract-drops-last-copy` `core-rollback-all-drops-last-copy`

## Who found it
An independent tester (a model) of the core.

## How it showed
Contract was committed, and a report held up the drop of the old tables. The new store came back on a disk from during the move. It was served at once: a PATCH from before
contract was gone, and a deleted record was back. When the report ended, the old tables were dropped, and with them the only copy. `rollback --all` did the same with the stores swapped.

## Cause
After `move_ended` there are no links, so the shard was readmitted as an ordinary one, which takes any disk. It was asked only whether its copy had finished. And the drop, which tries
again for as long as a reader stays, asked nothing about the surviving store.

## Fix
The controllers note the least epoch at which a link reported that it served alone (`Leftovers.aloneAt`). While the other store has its tables, a shard whose fences are from
before that stays closed (`Survivor`), and each try of the drop first asks that of every surviving shard (`SpareLeftovers`). `status` gives two ways on: a later disk, or the command that leaves the other store's tables.

At first that was all, and every such restore needed an operator. Now the shard is filled from those tables (`LastWrites`). Reviving the links would have needed a new state in the controllers. It is not needed, since
neither store serves, and both still have the move's functions. The other store's journal names what changed after the disk's last mark. Those records land in one transaction, which ends with the links alone.
A delete whose tombstone was forgotten has no version, and would not land, so it goes with the horizon as its version.

Left: writes since it went alone are in neither store, as after any restore outside a move. The shard still stays closed if no journal reaches its disk, it lacks an amendment, it has a prepared transaction, or it refuses a record.
A move that an earlier release ended has no such epoch.

## Test
`RestoreAtTheEndOfAMoveTest`. Its case of contract was seen to fail with the question switched off. The simulator's stores ask the same, so its seeds would stall if a healthy disk were refused.
`MoveRig.contract` now ends the clearing, as the controllers do; without that, an older test of a half-copied disk met this refusal in place of its own.

## Cost
The drop waits while any shard of the surviving store is out of reach. The field is optional, so no format was raised.

## What failed on the way
Asking only whether the fences say `alone` takes a disk from a suspension, or from an earlier detach, for a good one. Keeping the rows whose versions differ would still have served the
stale disk, and a write on top of a stale row hides the loss.
