# Bugs for which no fix is known that keeps the other promises
Status: open. Row: N1 to N6. Checks: `admitted-plain-sql-lost` `admitted-unfenced-write-gives-way` `control-restart-with-one-dead` `user-adopted-drop-type`

Restored disks, rivals and settings have since been [closed by a halt or a refusal](../doubtful-disks.md). What follows is the reasoning of 0.6.

## Who found them
The project's own manual listed the first two. Independent testers (models), and real work with the product, showed the others.

## How they show, and why each stays
| Bug | Why |
|---|---|
| In a move, SQL that does not use the wrapper is acknowledged before the other store has it. | No code of ours runs between PostgreSQL's commit and its reply. Such a write is as durable as with no move, and no step loses it. The only cure is to refuse it from `start` on, which stops the application. |
| A disk from before `start` takes plain SQL until an agent reaches it. | A disk cannot tell its own age. The write is saved and named, but gives way to the newer record. |
| With one controller of three gone, restarting a second stalls control. | Two of three have then been out, and an intact disk looks like an old one. Trusting it could forget a confirmed command, also after a clean stop: see below. |
| Retyping a column and dropping its old type in one transaction fails on an adopted table. | Our types depend on the column's type, as a view's would. It fails loudly, and changes nothing. |

These were weighed on paper only:

| Bug | Why it stays |
|---|---|
| Both stores are restored at once. | No copy of the writes is left. Only the agents' memory could tell of the loss, and that need not outlast the restore. |
| Data alone is restored with our triggers off. | To the server that is any load with the triggers off, which may be wanted. `verify` finds the difference, and only an operator knows which side is right. A restore that reaches our own tables is [now noticed](data-restored-with-triggers-off.md). |
| A former primary goes on, or a database is put back. | Direct SQL asks nobody else, so such a server cannot learn that it has a successor. A lease would stop every write when the controllers are down. |
| An earlier disk lacks a `TRUNCATE` or a load, where the copy has yet to pass. | The change was made before `start`, or past our triggers, so the new store has no copy of it. |

## What has been tried
For the disk from before `start`, see [its own entry](unfenced-while-new-store-down.md).

### A clean stop that leaves its position with a survivor
This was designed against `Census` and `Founding`, and not built, because the design loses a confirmed command. Call the controllers A, B and C, with C gone.
At a clean stop B closes Raft, and then tells A its Raft id and its last log position. If B comes back with a log that reaches so far, the two ids are a majority
whose votes are final. By Raft's rule of election the better of their logs then holds all that their group ever committed, so they could found the next group.

That is right for their group, but does not show that there has been no later one. A and B cannot tell these two histories apart:

1. B stops cleanly and starts again on its own disk. C is dead.
2. B stops cleanly, and A is then cut off. B starts again, and the operator runs `controllers recover` on B and C, as `status` advises. They confirm a rollback.
   B then comes back on a copy of its disk from the clean stop, C is silent, and A can be reached again.

In the second only one disk is old, which we promise to bear, and C's disk has the rollback. Today the controllers wait for C. Any rule that goes on unasked
in the first history goes on in the second too, and forgets the rollback. Two variants fail alike: B hands its whole log to A, or A and B first commit a group of A alone.
Telling both survivors is worse, since B and C could then part from A with no operator. Forbidding `recover` without A would close the hole, but leave no way on once A is lost.

So the choice stays with the operator, who knows whether C is dead: `controllers recover`, or C on an empty folder, ends the stall.

### What 0.7 still lists
These too were weighed on paper only, at the end of 0.7.

| Bug | Option | Why not |
|---|---|---|
| A superuser's listener is not ended. | Refuse a `NOTIFY` or a cutover while a superuser is connected. | SQL cannot tell a listener from a DBA's `psql`, and one can connect later. |
| A direct `setval` in a block is put back in silence. | A `MINVALUE` at the block's start, as the only rule that `setval` obeys | It was [rejected before](../sequences-across-stores.md), and would not keep a shard to its turn. |
| An overwritten alias goes unnoticed if the agent dies. | Set the marker of doubt in the switch's own call, and remove it after the check. | Every agent that died there would halt a cutover for an operator, though nobody had changed an alias. |
| A direct write to an index in adoption is overwritten. | Make its other aliases read-only. | The concrete name stays open. |
| A deferred trigger's reads of a neighbour are not checked. | Fire it ahead of the commit, as a seal does. | Those sessions would then get [its early order](deferred-rule-checked-too-early.md) too. |
| A move that 0.6 began keeps what is now refused. | Give it back, as one of 0.5's is. | Its running moves are to go on. A refusal at cutover would come after its trigger had fired, and does nothing for one that is cut over. |

## The losses that have a test
Each is expected to fail, in `LastCopyLostTest` unless another class is named.

| Test | Why no fix keeps the other promises |
|---|---|
| `aDirectWriteOutlastsTheOldDisk` | PostgreSQL replies as it commits, and runs no code of ours between. A trigger that sent the row first would show a write that may still roll back. So such writes are refused by default, and `allow` is the choice of one copy. |
| `aDirectWriteOnADiskFromBeforeTheMoveStands`, `soDoesOneInADatabaseThatIsPutBack` | The disk is byte for byte one that rightly took that write, and direct SQL asks no other machine. Two acknowledged writes then claim one record, so one must give way. It is saved and named. |
| `aRestoreOfBothStoresIsNoticed` | Both disks and the log are those of a history with two plain restarts and no write. Only a third record of each write could tell, and the controllers are not on the data path. |
| `soDoesOneBeforeADetach` | A detach never waits, and must work with the new store dead. The load is [now kept](load-into-a-closed-store.md), and that has other tests. |
| `aLoadIntoAClosedNewStoreReachesTheOldOne` | After the close the old store serves and may have written the same record, so only an operator can choose. `verify` lists it. A check constraint could refuse such a load where a trigger cannot, but misses a `DELETE`, and adding it would lock out readers at the close. That was not built. It is [now kept](load-into-a-closed-store.md) too. |
| `WayBackTest.whereBothLayoutsWereLoadedARollbackShowsBothLoads` | With the triggers off, no row's earlier value is kept. Layouts that hold 1 and 5 may have had either. A row's `xmin` does not tell which was loaded, since a dump or a mirrored write of another column changes it too. The rollback [now halts](both-layouts-loaded.md), and has another test. |
| `DetachWitnessTest.itDoesNotVouchPastAWriteBetweenTwoGlances` | An agent cannot tell a dead server from one that refuses it and goes on. Only a write that waited for the agent without limit would be exact, and a detach may not wait. With no witness every such disk stays closed, also when it lacks nothing. |
| `aRollbackTakesTheNewStoresSettingsAlong` | No trigger fires for a role or a database, so the change cannot be refused. Carrying it would alter the old server for its other databases, needs rights that our role lacks, and would bring along the very setting that a rollback may be meant to escape. Waiting for it would bar the way back. The next `cutover` names it. |
| `anEarlierDiskUndoesNoLoadThatTheCopyHasYetToReach` | The change had no second copy, so the most that can be done is to keep the disk closed. See below. |

### Holding every earlier disk while the copy is unfinished
This was built, as one more condition in `Arbiter.compareContent`. Nothing on such a disk or in the new store tells whether it lacks such a change, so all of them are held.
`UnfencedWritesTest.aWriteAheadOfTheCopyStands` and `MoveRestoreTest.aRecordThatTheCopyHasYetToReachIsNotTakenForDeleted` then timed out on disks that lacked no such change. A store must catch up unaided, and the only way past the hold is a detach, which gives up what the new store does have. So it was taken out.

### Half of a transaction after a restore
It is now [completed, or named](../riders.md#riders-that-cannot-land).
