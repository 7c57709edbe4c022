# A transaction that spans links takes its other parts along

## Problem
Before a reshard's cutover, the application may write several links in one transaction. Their couriers land the parts apart, so a restore of the old store
[could get back only some](bugs/restore-tore-a-transaction-across-links.md).

## Options
Only the last was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| Refuse such a transaction | `start` would make valid writes fail. |
| Undo the part that landed | It may have been read, or written over by an acknowledged write. |
| Prepare on every new shard, and then commit | One shard's outage would hold up the others' records, and the decision would be on the disk that is lost. |
| Send each new shard the whole outbox | At 4,000 writes a second it has about 800 entries that have landed and wait to be cleared. |
| Send each the records that are tied to its own | A transaction of *n* links is sent *n* times. |

## How it works
- Riders travel in a field of the parcel that no release since 0.4 fills, so 0.5's agents carry them and its functions ignore them. The new shard keeps them as text, and deletes them when a later parcel says that they have settled.
- If the tied records are too many for a parcel, or thinning has forgotten the ties, the link's deposit takes the other links' whole outbox.
- After a restart each link hands its riders to the old store. Once all have, each lands those of its own whose versions are higher, and the usual comparison follows. To that, the disk is merely a little later than it was.
- A rider from before its link's last readmit or detach is ignored: the link has been served since, with it or without.

The model in spec/ has one link, and already allows any disk. So it is unchanged, and checks none of this.

## Riders that cannot land
Three cases were left at first: a transaction that writes two moving datasets, an amendment between the write and the restore, and a restore of the shard that keeps the riders.

| Option for two datasets | Against it |
|---|---|
| Carry the other dataset's records, and land them | Ties must be followed across outboxes, and bounded by deposits, under two sets of epochs and amendments. And each readmit would have to wait for every other move's new store, at each plain restart. A move that has ended since the backup would never answer. |
| Carry versions, and compare them after each restart | A hot record that the other dataset has written again since it opened proves nothing, so a plain crash would need an operator. |
| Carry versions of both parts, and compare only if the disk lacks our own | Taken. A disk that has one part has both, so a plain restart notes nothing, and independent datasets never wait for each other. |

So there is one rule. When riders are handed back, each one that the disk lacks is saved in `repairs`. A row goes once its versions are there, by whatever way, and a link opens only when it has none left.
Each readmit also looks through the other moves' rows before it opens, while its versions still prove something.

The first version saved only riders of another amendment. But a link can hand its riders back before the old store has taken the amendment, and land them after. The test showed that, and now all are saved.

A readmit also gives the new shard, as riders, all that the other links have yet to settle, since a restored shard gets its own part back with none.
It adds the versions that another move has left unsettled all through the readmit. Their ties are forgotten by then, so a disk from before that readmit that lacks them is held, though the datasets may be unrelated. An amendment that lands a deposit now keeps its riders, and thinning keeps ties between datasets.

It costs a courier one look into `pg_proc` for each parcel that it takes, and one query of each other move's outbox where there is one. Not timed.

## Moves that cannot be asked
Two datasets whose functions belong to different roles do not call each other, since the other's could be made to run anything. Nor do 0.6's functions take part, which a restored disk can have. Half a transaction then came back in silence.

| Option | Against it |
|---|---|
| `start` refuses a second role | Two teams could not move from one database, and moves that 0.6 began would stay as they were. |
| Refuse the transaction | `start` would make valid writes fail. |
| Look for such a move on the restored disk | The disk may be from before it began. |
| Each parcel takes that move's name along, as a rider | Taken. A disk with 0.6's functions is searched too. |

Before the old store takes any record back, the agent notes each such name in `repairs`, and the link stays closed until an operator has deleted the row. A restart that loses nothing takes nothing back, and waits for nobody.
The cost is an operator after every true restore beside such a move, whether or not a transaction was torn. The name stays in the new store until later riders come, so also after that move has ended. `TwoMovesRestoreTest` has the cases.
