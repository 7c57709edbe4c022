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

The price: of three, with one down, restarting a second stalls control where plain Raft would go on. One older test restarted two of three
and expected progress; it now starts the third as well. Traffic does not depend on the controllers.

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

## An open stall
Once, on a busy machine, `RejoinTest.everyDiskIsEmptiedInTurnAndNothingIsLost` waited 60 s in vain for an emptied controller to vote again. It logged no
error, and 60 further runs, twelve at a time, all passed. The cause is unknown. The test is unchanged, and now logs each change of group.
