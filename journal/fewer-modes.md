# Fewer modes

## Problem
0.6 carried on the running moves of four earlier releases, each by branches of its own: an undoing for 0.4's outbox (`Takeover`), raised sequence blocks for 0.5's groups (`LowBlocks`), a search for rights that 0.2 and 0.3 gave
(`DefaultGrants`), a flag for triggers that nobody had surveyed. Eleven known issues began "in a move that 0.x began". One of them was a wrong answer (A20): an upgrade took a partition's changed default as carried.
None could be mended in place, since the design in the controllers' log lacks what the later planner would have found.

## Options for such a move
| Option | |
|---|---|
| Plan it again in place | The tables in the new store were made by the earlier design, so every difference would need an amendment. That is a fifth set of branches. |
| Refuse to start the node | A cut-over move then serves nothing, and the way out is a release that may no longer open the upgraded log. |
| Remove it unasked, as `rollback --all` | One step fewer, but it drops a store's tables with no operator's word. |
| **Detach it unasked, and let `start` remove it** | Chosen. A detach is the best-tested way back, loses no acknowledged write, and leaves the new store as it is. |

## Who notices
No design names its release. But 0.6 added `demands.varying` to every design, so its absence dates one. The controllers treat a design as opaque text, and we kept that: each link reports the fault `earlier_release`, which
already shuts the gates of cutover and contract, and the controllers detach once all links have said so. That also means that every server has been seen in its present run, so a restored old store is readmitted first. No stored format changed.
`start` on a detached move asks an agent anyway, which refuses with the same code; the command line then removes the move and starts again.

## 0.4's outbox
Up to 0.4 the new store committed first. Without `Takeover` those writes could be read under the new functions, and vanish at the detach a second later. So the upgrade of such a store ends its run, which closes it.
We weighed carrying them over by a readmit. The old store takes records one by one there, so a transaction of which it refuses one record would be torn. None of them was acknowledged, so they stay behind whole, and the removal keeps their rows.
It keeps every other row of those tables too, if the move was cut over. No release before 0.6 marked a load in the new store, so the upgrade presumes one, and the detach carries none.
`TakeoverIT` counted 3 kept rows, and found 1,007 once [a load was kept whichever way a move goes on](bugs/load-into-a-closed-store.md). Sparing a load that is only presumed would drop the only copy of a real one,
so the product stayed as it was. The test now compares each kept row's reason, key and pay.

## A merge's canary (A4)
A session that names the new store sees all of its tables, and so its copies of the links that the old stores still serve. Hiding those rows would take row security on the user's tables. Asking every link to vouch fails, since they are not cut over.
So a new shard gets all of its links together, whether or not the port has sessions: one may connect later. The price is that a merge into one shard, Quillmark's own case, has no canary. Our scenarios used exactly that, and three of them now go from two shards to two.
That left them without two links on one new shard, so each has a shorter merge beside it, with no canary: 30 handoffs, four rungs, and restarts after cutover.

## A trigger of the new store alone (A30)
Such a trigger was left unguarded on purpose, as the twin of a trigger that stays in the old store. But the old store repeats a transaction statement by statement, and a landing in the new store holds the latest versions of many.
Guarding it unasked would silently leave the table that it fills without all earlier rows, so `plan` refuses until a comment says that it is to fire from cutover on.

## Unique rules that end (L17)
`plan` warned of a rule that a reshard weakens, unless a sequence fed it, and `approve` named only foreign keys. Now one query describes the rules that two records could break, and both compare the old layout's with the new one's by what they compare.
A rule on a renamed column is therefore named though the new table may have its equal. We took that over silence.

## An extension's rows (X3)
They were compared until cutover and at a readmit, but a direct write or a `nextval` in the window was then left behind by either way out. A rollback now makes cutover's whole comparison, and contract the part of it that is data.
Nothing tells which store changed, so a write that only the new store has also holds contract until it is copied or declared. Carrying them stays out of reach, since our role seldom may write those tables.

## What was deleted
`Takeover`, `LowBlocks`, `DefaultGrants`, the flag `surveyed`, two gates for 0.5's agents, and `move_freed.sql`, which nothing had rendered since 0.5.
What stays is what opens earlier data: looks, readmits and a detach still run under earlier functions. So does the store's entry for 0.4's wrapper, which the store tests' rig writes through.
