# A write that brings its own parcel
## Problem
A lone write in a move cost 17.5 plain `UPDATE`s on the two servers ([baseline.md](baseline.md)). It made four round trips (write, take,
land, clear) and ran about 40 statements, all written for sets. The aim was 6. **It is missed: 6.6 before cutover, and 7.8 after it.**

## The design
The write packs its record in its own transaction. To the model that is a take at the instant of the commit, so it needs no look at the
sender afterwards. The mirror stores it in three statements: fence and version, row, journal. It only ever declines, so rejections,
misfits, undoing and doubt are still decided in one place. Own parcels travel in the courier's ordinary rounds, so writers still share the
mirror's commit, and a suspension still finds them. One member without a parcel makes the round an ordinary one.

A write must not leave part of a transaction behind. So it packs nothing if its record has an unsettled entry of a transaction, or if
our triggers saw it write another record. Deferred triggers are fired early to find that out.

## When the clear comes
| Store | Option | |
|---|---|---|
| Old | On the next write | Not built. Two more statements in every write, and an idle link still needs a timer. |
| Old | Together, every 200 ms. **Chosen.** | 17 µs a write. A read that meets such an entry would wait, so the agent remembers what it has landed. |
| New | Late, as in the old store | The model's `own-ack-before-clear`: a readmit undoes an acknowledged write. |
| New | Late, with the entry marked "perhaps acknowledged" | Not built. A readmit could then wait for the operator where today it goes on, and wrapped transactions wait for entries to go. |
| New | Before the acknowledgement, by the statements for sets | 8.8 and 8.9 in all |
| New | The same, by one `DELETE` that locks the stamp which it checks. **Chosen.** | 7.7 to 7.9 in all |

The take every 25 ms, for unwrapped SQL, became one `EXISTS`. A take would often have met a write in flight and sent it the long way.

## Figures
`bin/bench cost --only move` on 4 cores of a shared machine, whose load average was 30 to 60 on 32 cores. A plain `UPDATE` took 280 to 500 µs, and
the pace was 100 to 150 writes a second where 200 are meant, which leaves more of the polling to each. Other work on the live path came in between the rows.

| | Before cutover | After |
|---|---|---|
| Own parcels, each call with its `SET` clauses | 7.1 | 8.8 |
| The courier's sessions keep their settings | 6.4 | 8.9 |
| One `DELETE`; fewer reads of the catalog (three runs) | 6.6, 7.0, 6.6 | 7.9, 7.7, 7.8 |

Where the rest goes before cutover, by each backend's CPU time over 893 writes:

| The write | The landing | Glances, clears and takes | Looks and marks |
|---|---|---|---|
| 46% | 42% | 6% | 6% |

`perf` on the landing is flat: a seventh starts executors, and as much is system calls. Each call writes two rows besides the record,
and pays for our triggers' `WHEN` clauses. Untried: one journal row in the mirror for many landings, which needs a new rule for marks.

## Found on the way
- The first version spelled `money` in the sender's locale, and the mirror reads parcels in `C`. It was found by reading, and has no test, since the tests' machine has no other locale.
- A review found that a user's trigger could leave `SET LOCAL extra_float_digits` or `IntervalStyle` behind, and the mirror then stored another value with no error. A time zone did the same to a handed document. The settings are now looked at again after the triggers.
- The simulator's quick set reached a restore during a suspension by luck, and any change to the agent could lose that. Some restores are now aimed there.
