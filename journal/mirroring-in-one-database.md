# Where the fence, the version and the mirror run
## Problem
A record is written through routers and by plain SQL, and each write must check the fence, raise the version and reach both layouts.
A paused process must hold no lock, and a plan can hold any SQL.

## Options
| Option | |
|---|---|
| The agent runs the steps as several statements | A paused agent keeps a transaction open, and plain SQL needs a second implementation in triggers. Not built. |
| Routed writes are plain statements, and triggers do everything | One path, but a record spread over several tables is mirrored once for each, and passes through half-written states that a round-trip check would refuse. Not built. |
| Generated functions, called by routed writes, triggers and the copy alike | A routed write is one call and one transaction. Our triggers skip it through a setting that holds the trigger depth, so what a user's own trigger writes is still caught. Built. |

While there are two layouts a routed write always goes to the old one first, whichever is the authority. They commit together, so the
order cannot be seen, and cutover is only a change of which query serves reads.

## Numbers
CPU of one PostgreSQL 15 backend, commit included, for a record of 12 periods with one changed. The machine was busy (load 70), and each
figure is one run of 200 to 2,000 calls, from before rows were compared column by column.

| | One layout | Two |
|---|---|---|
| Routed write, alone | 440 µs | 767 µs |
| Routed write, in a group of 16 | 61 µs | 141 µs |
| Routed read | 56 µs | 73 µs |
| Plain `UPDATE` | 209 µs | 531 µs |

A profile of the lone write was flat: no symbol over 4%, and mostly executor start-up. So the fixed cost of about a dozen statements
dominates, and grouping is what pays. A lone write has since been given [fewer statements](mirroring-one-record.md).

## Details that took thought
- **One statement can write both layouts** (`WITH ... INSERT`), and its AFTER triggers fire in any order. Collecting keys and mirroring
  at the last trigger needs a count of pending triggers, and a count that never reached zero would lose a write silently. So each trigger
  mirrors at once, a setting tells it whether the new tables were written too, and a real conflict is refused.
- **A change to a shared column is mirrored forward.** The first design mirrored it neither way, which is wrong as soon as `rows` copies
  a shared column into a new table. It costs a comparison that finds nothing.
- **Updates and deletes go by `ctid`, and the comparison is a full join.** Turning off sequential scans does not stop the planner from
  looping over a table that it believes empty, and these two forms leave it no choice.
- **Writes to one record in one group run in rounds.** Folding them into the last would be faster, but would acknowledge a value that
  was never checked.
- **Verdicts are for a whole shard**, though fences are for slices. The copy and verification walk key ranges, which cut across every
  slice, so a finer verdict would come no sooner. A misfit therefore blocks the canary of its whole shard.
- **A rollback may overtake an unreported cutover.** Between two stores that would be unsafe. In one database a handoff is one
  compare-and-set, and an operator whose cutover is stuck needs the way back.

## Tried and dropped: groups of its own for a hot record
At 11,000 writes/s with both layouts, the hottest shard's write p99 was 26 ms while reads stayed at 3 ms, which points at the queue of
its hottest record. Giving such a record groups of its own, in one run of `bin/bench window --trial 5`, held 8,700 writes/s against
9,500 without. But the fleet with no migration also fell, from 16,000 to 12,300, with reads as slow as writes, so something else limited
that run. It showed no gain and was not kept. It deserves a second try on a quiet machine.
