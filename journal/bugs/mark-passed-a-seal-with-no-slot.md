# A mark could pass a transaction that had yet to land
Status: fixed.

## How it showed
By reading, while asking when the parts of [a large transaction](../large-transactions.md) may enter the journal. A tester, which is a model, then showed it on 0.7: with 80 sessions on one link, a restore and a rollback lost 20 of 1,116 acknowledged writes.

A mark says that the old store has all that the new store's journal names up to a place. An agent reads the journal's end, waits for the sealed transactions, and sets the mark.
But a seal drew its place first and took its slot last, and only the slot shows it to that wait. So this could happen:

1. A draws place 100, and stalls, as it does while all slots are taken.
2. B draws 101, lands and commits. The agent finds no slot in use, and marks 101 in both stores.
3. The old store is backed up. A then lands, commits and is acknowledged.
4. The backup is restored. The readmit compares only what follows 101, so the old store never gets A, and a rollback loses it.

## The fix
The place is drawn after the slot is taken. The journal's row is still written first, with no place, because its `xmin` tells the slot which savepoint is the innermost.
That costs one more `UPDATE` in each seal but a lone routed write's, which has no savepoint.

Marking the ends of a second ago would only have made it rarer. Waiting until every older transaction has ended would let one long reader stop all marks.

## What 0.7 has left
Its marks may be wrong, so the upgrade spoils them, and the next readmit compares every record. So does one that comes before the upgrade.
If an old shard was restored under 0.7, it may lack such writes already. `verify` names them, but a rollback gave them up and exited 0. It now first sends those of the differences in which the new store has the higher version.
It leaves the others, since a wrong new store is a reason to roll back.

## Test
`PassedWritesTest` has those two, and the row `commit-place-before-slot` the queue.
`SharedLandingsTest.aSealHasItsSlotBeforeItDrawsAPlaceInTheJournal` holds the counter's lock, and expects the waiting seal to show in a look.
