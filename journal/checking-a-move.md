# Checking a history across two stores

**Problem.** In one database a SQL snapshot holds both layouts at one instant, so they must be equal, and the snapshot is one more
linearizable read. Across two stores neither is true. The authority commits first, so under load its table may hold a write that the
mirror lacks, that no reader may see yet, and that a detach or an undo may yet take back.

**Options.**

| | Why not, or why |
|---|---|
| Pause the load, then compare the stores | A mirror that merely catches up would pass, and that is the very fault that P1 excludes. |
| Treat each store's reading as a linearizable read | False alarms: the authority shows a write in flight, and the mirror, read later, does not. |
| **Hold each reading to what clients had been told when it began** | Kept. A reading may also show writes that were in flight or in doubt, and is not ordered against other readings. |

The first two were rejected by reasoning, not by a run. `MoveCheckerTest` has the histories that tell the three apart.

At the end both stores are read at once, which is exact for every key with no write in doubt. Only then does the lab wait for them to
become equal. In the other order, the wait would hide a late mirror.

**What it gives up.** A write that got 422, or whose outcome is unknown, may have been undone at a higher version. So in a move each can
explain one new version with the old content. Epochs are checked for each link's slices, because a canary splits an old slice.

**The service route.** Its replies have no version, but the example's table has a `revision` column, as many applications do. With that
as the version, each leave request is the same kind of register as a record, and a list is a read of every request ever made for that
employee. Only the rules about ids are new. The load numbers its own requests, since one that got no reply has no known id.

**What its first runs found.**

- A `PATCH` of a seeded request got 404 at the very start of the load. By its timing it was a router's own 404, since `route --wait` then
  returned before the routers had the route. It now waits for them.
- Contract took 75 and 95 s under 600 wrapped transactions a second. `pg_blocking_pids` showed a cycle: `begin` held locks on our tables
  and wanted the user's, while the step that ends a move held the user's and wanted ours. With the structure lock taken first in `begin`,
  the step took under 2 s.
