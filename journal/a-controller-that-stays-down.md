# A controller that stays down loses its vote

## The problem
With one controller of three dead, restarting a second stalled control, rollback included, though both disks were whole.
A controller [cannot tell that its disk is old](rejoining.md), so a new generation needed word from every member.

Call them A, B and the dead C. A cannot tell a plain restart of B from this: A was cut off, B and C confirmed a cutover, C died, and B came back on an earlier disk.
So no rule that looks only at that moment is both safe and live. Something must be written down beforehand.

## Options
| Option | Fault |
|---|---|
| Go on from any majority after a while | It loses that cutover. The model's `ANY_MAJORITY` shows it in 18,000 states. |
| Tell a restored folder by its inodes or times | A reverted virtual machine keeps both. |
| At a clean stop, B tells A how far its log went | Safe, but no help after a crash. |
| Ask the agents, routers or stores what they have seen | They see only some commands, and control would then need them up. |
| While A and B run, they log that C has no vote | Built. From then on every entry is on both disks, and one of two is whole. |

Five controllers shrink to four voters and no further, so that a quorum stays a majority of the members. The general rule is that every quorum of
the last voters must include someone who was heard and whose disk is whole: one that kept running, or any one of more than a minority.

## What went wrong on the way
- **We first let B and C go on without A,** since B had kept running and every quorum included it. But A then still believes that nothing happens without it.
  A founding must hear a quorum of the last voters (`NO_QUORUM`). This is the design's price: a member with no vote makes up no majority. So one that is only silent
  keeps its vote for 30 s. One whose port is closed loses it at once, since its id died with it.
- **A founding by all three gives C its vote back outside the log.** If A crashes before it starts Raft, its disk still says that C has none (`NO_PLEDGE`). Each member
  now writes a pledge first. Sending it the whole state would have needed no new file, but the state can outgrow a request. A pledge also gives a new id, and the next
  generation's number is above every pledge, so a founding that came to nothing cannot outrank one that committed.
- **A log that ends within a change of voters** was read as the union of both sets. We had reasoned that more voters can only be stricter. Spin found the loss
  after 4.6 million states: two of the three found a generation while the silent one's disk holds the end of the change (`UNION_VOTES`). Such a log now proves nothing.
- **Ratis closes a member that hears of its own removal.** That used to end the process. The controller now takes a new id and is admitted again.
- Ratis only logs a failure to write its own note of the voters, so ours is written before each snapshot.

## What is left
If two stop at the same moment and one stays down, nobody had time to log it, and the argument above applies. That still needs `controllers recover`.

## Routers and agents that start meanwhile
They served nothing. A node that starts from the last table or orders that it held is, to the stores, a node that was paused, and the fences already allow for any pause.
Asking a peer would have needed no disk, but a router learns its peers from the table. So each keeps a file, unsynced and off the path of a confirmation.

A router that is off the roll is not like a paused one, since contract no longer waits for it. It deletes the file before it tries to leave, and writes it back only if
no controller can have heard it. The controllers' first answer replaces what was recalled, whatever its revision, or a folder from another cluster would stick.
