# The model of a move
## Problem
The first model checked a design in which each writer lands its own record, and had no undo, decline, list, attach or contract.
The code has all of those, and a shared courier. Faults on real processes reach few orders of such steps, and almost never one that
needs an agent to pause across a restore.

## Options
| For | Option | |
|---|---|---|
| Waiting requests | A process for each, with rounds of its own | Not built. |
| | A parcel carries the set of requests that it answers | Built. It is what the courier does, and a waiting write adds no state of its own. |
| Mutants | `#ifdef` around each rule, as in the first model | It repeats the rule for each mutant. |
| | One `MUTANT` constant, and `BROKEN(name)` inside the rule | Built. A misspelt name does not compile. |
| CI | Every row | 10 minutes of processor time, and up to 6 GB for a row. |
| | The rows marked `quick` | Built: under 3 minutes on 2 cores, 640 MB. With `refuses-any-run` it took 1.5 GB, so that one mutant is `long`. |
| Spin | conda-forge, where Debian's packages are missing | Its `spin` is an unrelated Python tool. So set-up checks what `spin -V` says, and fails with a message. |

## What it found
Each is now a rule of the code, with the mutant that shows the harm. The first five were guessed from the design and confirmed by Spin,
the next three were Spin's own, and the last came from reading the code beside the model.

| Mutant | Without the rule |
|---|---|
| `no-undo-stamp`, `no-undo-valid` | A paused undo runs after a restore, and undoes a write that has been acknowledged since. |
| `higher-beats-refused` | A late courier takes the undo's higher version for its own success, and acknowledges the undone write. |
| `route-past-orders` | An agent that has not heard of contract lists from the old store, while the new one takes writes alone. |
| `reattach-keeps-run` | A late readmit makes the emptied new store valid at an old epoch, and a stale write is acknowledged. |
| `contract-ships-back` | A readmit at contract waits for ever on a record that the old store cannot hold. |
| `no-drain-epoch` | An overtaken cutover sees the empty outbox of a restored disk and opens the new store. A write then lands as a no-op under a later one, and is acknowledged. |
| `undo-in-old-epoch` | A restored new store gives one version to two records, which reconciling cannot tell apart. |
| `refuses-any-run` | A write is refused with 422, and a second restore brings it back inside a later patch. |
| `contract-opens-mirrored` | That readmit opens the new store with a mirror that is behind, and an undo goes back past an acknowledged write. |

`stuck-in-doubt` is a limit and no rule: a restarted old store cannot tell a write that never fitted from an acknowledged one that it lost.

## Wrong guesses
- **That a readmit at contract can skip the new store's outbox too.** It stuck no more, but the old store then left doubt while it
  was behind, and had an acknowledged write undone. Leaving it in doubt let a refused write come back after a restore. Only the
  reconciling may be skipped.
- **That the model's one step, "open alone", was the code's.** The code opened with a mirror and went alone in a second transaction,
  so the advice above lost a write there while the model held. The model's steps now follow the SQL functions.
- **That every guard would have a mutant of its own.** Once the model took on the code's order, in which a readmit begins at the new store,
  `no-drain-epoch` held through 8.8 million states. Either rule is enough there, so its mutant now breaks both. A list's check of the epoch
  and of the run share a mutant for the same reason.
- **That a crashed courier needs no step**, since a crash is a pause for ever. With one courier, nobody could then send a record that
  had landed and not been cleared, and `no-doubt-cas` held. A courier may now drop its parcel at any moment.
