# Attaching a detached store again

## The problem
`start` of a detached move emptied the new store, which held the second copy of every write up to the detach. Three things followed, each with a hold of its own:

- An old disk from before the detach stayed closed, though the detached store had all that it lacked (`loss-held-disk-not-refilled`).
- After `start` the same disk lost an acknowledged write for good (`loss-reattach-empties-second-copy`).
- If the old server restarted between a detach and its report, only `--old-store-lost-nothing` led on, true or not. So a detach was refused while that server was down.

The reason for all three was one mutant, `readmits-detached`: a store that is cut off goes on committing, and a readmit would serve those writes.

## The options
All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Set the tables aside, and copy afresh | Twice the disk, and a way to read tables that no link serves. |
| Readmit in place, under a new layout | Closes production for a whole comparison, and every stored name of the layout must be rewritten. |
| Readmit one link while the move stays detached | A detached link's looks, facts and boots know of one server. Each would need a second form. |
| End the detach in a suspension | Chosen. A suspended link is already an old store that serves alone beside a new one that is behind. |

## The decision
`start` keeps the layout, and suspends every link in its trusted run. The catch-up, the restart during it and the readmit of an earlier disk are all the suspension's. The round that follows repairs from the old store,
which takes in what changed there with no version.

For an old server that may not apply a detach, the controllers do the same unasked, order no catch-up, and detach again once every link is trusted (`Reattachments`).

What the cut-off store committed is in its outbox, at an epoch before the detach. Before any drain the old store's record takes its place, and its rows are saved. That is right only if the old disk holds the detach. Otherwise the entry may have
replaced the last acknowledged record, and the link stays closed. A store that commits only after the old one has accepted has no such entries, so this serves what earlier releases left.

## What it costs
- Until the catch-up ends, writes have one copy, also under `when_down: wait`. Before, they had two from `start` on, and all earlier ones had one.
- A catch-up reads every version since the move began. It was not timed against a fresh copy.
- A disk from before the detach now serves unasked, without the writes since. The hold used to give an operator the time to find a later backup. `history` and `status` say so.

## What failed on the way
- A readmit that finds the old store alone attaches the mirror with no comparison, which was right while that mirror was empty. It would now skip every write of the detach, so it is taken only by a move that was never detached (mutant `attaches-detached`).
- Counting reports from the detach's epoch would have let a late look of the detached link pass for the present one, and the link's later facts for late. The reattachment has an epoch of its own.
- The simulator's seed 272 stalled: a detach's last drain of the new store never ended, and its trouble hid the next command from `status`. A detached link now reports none.
- The takeover of an earlier release's outbox runs beside a readmit, and would have carried the abandoned entries into the old store. It now leaves a link alone that has any. This was found by reading, and has no test, which needs that release's functions.
- The mutant `no-copy-fence` was no longer caught, since only an emptied store can be harmed by a late chunk. The model keeps that as `rollback --all` and a new `start`.

Not done: once a move has ended there is no link, so a disk from just before that is still held and not filled, while the other store keeps its tables.
