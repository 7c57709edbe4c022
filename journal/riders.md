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

## What is left
- A transaction that writes two moving datasets has no riders between them.
- Riders are given up if the shard that keeps them is restored too, or across an amendment.
