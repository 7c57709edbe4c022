# A link opens only on proof

## The problem
A restarted server cannot tell whether its disk is old, so a readmit compares it with the other store. That is right only if one of the two has everything. Release 0.6 had a special case for each
way in which testers had shown that neither had: an empty new store, a disk from before a detach, a layout that an earlier release had emptied. Four more were known, and opened in silence:

| Case | What was served |
|---|---|
| Both stores restored | The earlier data, with no word. `verify` agreed, since the two were equal. |
| An old disk from before `start`, during the copy | Whatever had changed since the backup was undone where the copy had yet to pass. |
| An old disk from before a detach | An agent polled it every 25 ms, and vouched that nothing had been written. A write between two polls was lost. |
| Direct SQL on a restored disk, to a record with a later write | One of the two acknowledged writes. The other was saved and named, but readers went on. |

Each had a test that was expected to fail, and [an entry](bugs/no-safe-fix-known.md) that said why no fix was known: "both disks and the log are those of a history with two plain restarts".
That was true because the log did not say how far a link had come.

## The rule
**A link opens unaided only if its two stores together provably hold all that it has reported.** `DiskDoubt` is the one place that asks, and every path that orders a readmit goes through it:
a restart, a rollback that overtakes a handoff, a contract, and the controllers' recovery. The way on is a later disk, or `resume --accept-disks`. [opening.pml](../spec/opening.pml) is the model.

## Options

**Where the mark is kept.**

| Option | For | Against |
|---|---|---|
| The agents' memory | No log entry | A restore of both stores is the day on which agents restart too. |
| In a link's facts | No new field | Facts are stored whole, with two lists of 16 routes, and each change of them runs every rule and wakes the leader. A busy link would do that each second. |
| A new kind of event | Small | A controller of 0.6 stops at an event that it does not know, and a host that runs a controller and an agent upgrades both at once. |
| **A further field of `ShardsSeen`** | Three numbers for each busy link and second, batched by the leader's tick. An idle link costs nothing. 0.6 replays it as an empty event. | A follower of 0.6 forgets the marks, until the next report. |

Agents report their last mark with every report, so one that outlives the restore tells of a mark that the log has yet to get. No statement is added to a write, or to a look at a link that is open.

**Who decides.** The agent could compare the disks with a mark in its orders. But then orders would change each second, for all agents. The controllers already withheld readmits for an empty new store, so they decide.
Only a rival is found by the agent, since it shows only inside the readmit. The orders carry the epoch up to which the operator has accepted those, and each saved row has the epoch at which it gave way.
A plain flag was the first design. It either stopped the next plain restart too, or accepted rivals that nobody had seen.

**The statement.** The only one so far was `rollback --detach --old-store-lost-nothing`, which gives up the new store. That is why holding every disk from before `start` had been built once and taken out:
the way past the hold lost more than the hold had saved. `--accept-disks` runs the ordinary readmit, so it gives up only what both lack.

**A load past our triggers during the copy** moves no mark. Holding every old disk that is behind the mark would cover it, but would stop each restore and each failover during a copy, which can take days.
So the controllers note the old tables' fingerprint once it has changed during a copy, and only a disk with another one is held. A dump changes the fingerprint too, so after such a change every dump is held.

**The witness** could not be made exact. Only a write that waits for a third party could, and a detach may not wait. So it is deleted, and such a disk needs `start` even if nothing was written.
The outside check `loss-held-disk-not-refilled` asks that such a disk open unaided, and so fails.

## What it does not see
- Writes of the last second or so before both stores are lost, since no mark covers them. Closing that needs a third copy of each write, or an operator after every power cut.
- A disk from before a suspension is still readmitted unaided, with `writes_may_be_lost`. `when_down: suspend` is the choice not to wait.

## Wrong guesses
- The model's check that a plain restart needs no operator failed: one store is restored and filled, then the other, and the old server restarts before the next mark. I took that for true doubt, and loosened the check.
  The simulator then stopped on the same history (seed 31 of its sequences). The disks did have proof, since each records the end of a readmit. That now counts as a mark, and the check is as it was.
- A rollback's comparison was first planned as cutover's with the stores swapped. But cutover lets the new store have more, such as a later extension or its owner's rights, and each would have barred the way back from the first moment.
  So it is [the same comparison](bugs/rollback-left-settings-behind.md), with the advice turned round.
