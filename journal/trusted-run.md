# Which run of the old server a detach may open
## Problem
A detach opens the old store with no second copy to compare it with. That is safe only in a run of the server that is known to hold
every acknowledged write. The controllers learn of runs from reports, which come late and out of order, and a link's boot changes form
on the way: `old/new` while mirroring, `old/` when detached, `/new` at contract, and no boot at all while the new store is down.

## Options
| For | Option | |
|---|---|---|
| The trusted run | The boot of the link's latest facts | Wrong: facts also come from a run that is not yet readmitted. |
| | The boot of the latest admitted facts | Wrong: both servers take on the readmit's epoch before they are reconciled. |
| | The boot of the latest facts with every slice open at the intent's epoch | Built. |
| A restart that no report has shown yet | Wait for fresh looks before a detach, as cutover does | Up to 2 s, against a goal of 1 s until writes resume, and it still leaves a gap. Not built. |
| | Name the run in the orders, and let the store compare | Built. The gate only gives the early refusal. |
| Ordering boots of different forms | Accept admitted facts whenever they answer the latest readmit | Built first. The existing simulation failed it at once: within one batch, a late look at the readmitted run replaced a look at a later one. |
| | Forget a link's facts at a detach or re-attach, and take none from earlier orders | Built. Contract keeps its facts, and orders its two forms by epoch. |

One more wrong guess was found by reading, not by the simulation. The last seen run was kept until a report showed an untrusted one. A
late look at a past run, taken in just before the readmit of a later one, could then stay for good: it refused every detach, and made
the operator's statement name a dead run. It is now dropped when the trust moves on, and `DetachesTest` holds the case.

A link's facts stay in the log while its new store is down, so contract's gate would have passed on them, and ended the right to roll
back to the only live copy. Reports without facts now reach the log too.

## How it is checked
`RulesPropertiesTest` runs 200 seeded schedules of 1,200 steps on a move from 3 shards to 2, and fails unless each of 12 rare branches is
reached in at least 3 of them. Twelve rules were then removed, one at a time: the gate of a detach, of the policy and of a re-attach; the
bar on readmitting a link alone; both conditions of trust; rollback as a readmit; the filter for earlier shapes; the two conditions for
ending a move; the order of boots at contract; and the forgetting of facts. The simulation caught all 12.
