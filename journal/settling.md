# How a write reaches the other store
## Problem
A write must be in both stores before it is acknowledged, a transaction's records must arrive together, and a read may show only what is
in both. Plain SQL, wrapped SQL, a crashed agent's leftovers and a handoff's drain all need the same journey.

## Who carries it
| | Option | Against |
|---|---|---|
| 1 | Each write lane lands its own group, as first designed | It sends a record's current state, which may hold part of another transaction. Reads, SQL and drains still need a second path. |
| 2 | One courier for each link takes the whole outbox in one snapshot. **Chosen.** | A write waits for the round under way, then for its own. A backlog holds up everyone. |

A snapshot of the outbox is always whole transactions, and every waiter has one rule: a round that began after I came. The same class
later served search indexes, their refreshes and their fence checks. A lone write has since got [a short cut](a-writes-own-parcel.md) within those rounds.

## A write that the mirror rejects
The first design had the authority check each record against the mirror's mapping, and undo only what slipped through. The undo is needed
anyway, for a foreign key or a unique value that only the mirror can see, and the check would need the mirror's functions in the
authority's database. So there is only the undo.

It was the hardest part to get right. "Refused" must mean that nobody ever reads the write, though a second courier may hold the same
version and find the obstacle gone. Hence the old store's table of refused versions. I thought that was enough, and the model found four
more ways for an undo to lose or revive a write; [model.md](model.md) has them.

## The copy's guard
In one database a chunk claims a version row for each record. Here only couriers write the mirror, and each of their records brings a
version row. So a chunk inserts the records that have none, takes the link's lock, and checks that none has appeared. A record that nobody
has written since adoption then has no version row in either store, which also keeps a readmit's comparison to the written ones.

The price is that a chunk can be wasted. At 2,000 writes a second over 2 million rows I expected that of about one chunk in 25.

## Declining a cutover
A misfit can arrive in the handoff's last drain. Asking the controller would leave the slice closed while it is out of reach. Instead the new
store records that it will never open at that epoch, and whoever sees that opens the old one. The controller already took a shard's word
for a declined cutover.

## Attaching
I meant the new store to be born admitted. But a store that was wiped and rebuilt by a late agent would then have looked admitted too.
Born unadmitted, it goes through an ordinary readmit, with one short cut: an old store that has served alone since its own admission gains
its mirror without closing, so starting a move fails no plain SQL.
