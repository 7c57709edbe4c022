# A controller takes a new Raft id at every start

## Problem
Raft assumes that a member never forgets a vote or an entry that it has acknowledged. A controller that starts from a restored or empty disk
breaks that, and cannot tell. Of three: 0 and 2 confirm a cutover while 1 is down, 0 comes back with yesterday's disk, and 0 and 1 elect a
leader that has never heard of it. The first release stated this as a limit. `RejoinTest` and `ControllersIT` play that sequence.

## Options
Only the last was built, so the others have no numbers.

| Option | Fault |
|---|---|
| A marker that says the disk is current | A restore brings the marker back too. |
| Keep the id, and withhold the vote until it has caught up | It may already have voted in the running term, or counted towards an entry, under that id. |
| A flag that the operator gives after a restore | The default would be unsafe, and a reverted virtual machine asks nobody. |
| A new id and an empty log at every start, swapped in by a change of configuration | With no live majority there is nobody to swap it in, so that case needs a rule of its own. |

That rule is a **generation**. The controllers wait until all of them answer and none runs Raft, read their old folders without starting Raft on
them, and found a new group from the state of the one that reaches furthest. A confirmed entry is on a majority of the disks, so the best of
all holds it unless a majority are old. An id runs in one group only, so two foundings cannot both get a majority. The same path opens the
folders of earlier releases, and changes the number of members.

The price was that of three, with one down, restarting a second stalled control where plain Raft would go on.
[A member that is gone now loses its vote](a-controller-that-stays-down.md), which ends that.

## What was not obvious
- **Ratis does not check whom a message is for.** A successor at the same address would acknowledge entries in the name of its former self,
  which undoes the whole scheme. `AddresseeCheck` turns those away, and `RaftMemberTest` has the case.
- **The old folder must outlive the rejoin.** Deleting it at the start would turn a crash in mid-rejoin into an empty disk.
- **Ratis stays up after a failed write of its log**, and fails every later one. The process now exits, so that a restart mends it.
- **A leader that agents have never heard of.** Agents reported only to the controllers in their flags. The in-process test of `replace` has no
  agents, and passed. On a real fleet the replaced member was later elected, and `status` called both agents silent while they served writes.
  No step would have finished. The reply to a report now names the leader, and an agent reports there too.

## Going on from a state that may be behind
After `recover` or `restore`, the stores may have been through steps that the state lacks.

| Option | Fault |
|---|---|
| Carry on from the state | It would give out epochs again with another meaning, or hand slices back after a contract that it does not know of. |
| Halt every dataset whose store is ahead | Safe, but a backup would be useless after a single restart of a shard. |
| Take the stores' word for steps whose plan the state has, jump the counter, and halt on any other | Built. |

The jump of 10,000 is for epochs that were given out and reached no store, as in the orders of a paused agent. It is a margin, not a proof.
Approvals and verdicts are dropped, since the lost commands may have voided them.

## The upgrade
A fleet of 17abcc6 was left with an approved split, a move at 50% and a verified rebuild. Its controllers were killed and started from the new
build. The history had the same 40 entries, the old agents and command line carried out a rollback, and after their own upgrade all three
migrations cut over. That was done once, by hand. `StoredTest` opens a folder from such a fleet and compares every field of the state.

## A rejoin that stalled
Once in about 65 runs on a busy machine, `RejoinTest.everyDiskIsEmptiedInTurnAndNothingIsLost` waited 60 s in vain for an emptied controller to vote
again, and logged no error. About 340 more runs, 12 to 14 at a time on 4 to 6 cores, did not repeat it. So we read Ratis 3.3.0 for ways to stall in silence, and
searched the logs of runs that had passed for their first steps. We found two. `StalledLeaderTest` makes each by hand, and both gave up after 60 s before.
The first fits the facts, but no log of the original stall can prove it.

**The thread that sends to a joiner fails.** One passing run had a warning, below the level that the test logged: a `NullPointerException` in Ratis's
`getLatestSnapshot`. Until a first snapshot exists, every sender lists the folder on each round, and throws if that snapshot is taken meanwhile. The test takes
its first at entry 16, in mid-rejoin. Ratis restarts a voter's sender but drops a joiner's, then finds no joiner lagging, and gives it the vote. The leader
says that it is admitted, and never sends it anything. `LogApplier` now keeps the latest snapshot itself. Since a sender has other ways to fail,
a leader that lacks one for 2 s also steps down (`StallWatch`).

**A joiner already has the whole log.** If it acknowledges too late, the first try to admit it times out. The second starts with no knowledge of how far it is, a
heartbeat's reply does not say, and in an idle cluster there is no entry left to send. That try never ends, and blocks all others. Each try now appends an empty entry.

A wrong guess: that a voter's restarted sender would never be counted for commits, because Ratis caches its followers by configuration. The test for it passed
on the old code, since that cache never hits, so we dropped the test and the remedy.

## A snapshot that was not on the disk
On separate machines, a rejoining controller lost power about 3 s after it had been sent the leader's snapshot. The file was left empty, and the controller refused to
start. When the others lost power too, control stopped. We then went through all that a controller writes:

| File | Before | Now |
|---|---|---|
| A snapshot from the leader | Acknowledged with no sync | Synced before Ratis moves it into place. `RejoinTest` sees the call through the JDK's flight recorder. |
| Our own snapshot | Content synced, but not its name, and the log before it is then deleted | Its folder is synced too |
| `origin.json`, the checksums, `raft-meta` | Synced before their rename | The same. `raft-meta` is never read back. |
| Log segments | Synced before an acknowledgement | The same. A new segment's name relies on the file system syncing it with the file, as ext4 and XFS do. |
| The best earlier log | Perhaps only in the page cache when the others were deleted | Synced first |
| The file that stops an earlier release | Not synced, and indeed left empty | The same: only its name matters |

A snapshot that fails its checksum, or is not JSON, now makes the disk count as lost. Taking it for *empty* would have been simpler and wrong: three damaged
disks, or a lone controller's one, would pass for a first start. So the damage is told to the others, and the folder stays until its controller has caught up.
Falling back to the snapshot before would turn a loss that is known into an old disk, which nobody can notice. This was tested with damaged files, not with real cuts of power.
