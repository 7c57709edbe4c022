# Savepoints that held up other records
## Problem
Savepoints in one session were reported to stall the writes of other keys. We ran one such session beside four routed writers of other keys, on a shared machine. Each figure is one run.

**Wrong guesses**, tried on `bf7bdb2`. A loop that locks a row and rolls back to a savepoint might restart a waiter's `lock_timeout` for ever: the others' p99 stayed under 40 ms in one database, and was 146 ms in a move.
Thousands of released savepoints, and `REPEATABLE READ` with its lock on the fence row, changed little.

**The cause** is savepoints that are never released, as with pgjdbc's `autosave`. To find that a row is uncommitted, the server climbs from its subtransaction to the top, one level at a time.
A scan of an outbox with 5,000 such entries makes 12 million steps, and a link's writers wait for its scans. A table that is only adopted, or in a split, has no outbox and no stall.

| Other keys' write p99, ms, beside 5,000 `UPDATE`s in one transaction | No savepoints | Each in a further savepoint |
|---|---|---|
| A move at `bf7bdb2` | 88 | 719 |
| A move, once lone writes brought their own parcels | 84 | 2,837 |
| An index, once lone writes brought their own documents | 153 | 2,055 |
| A move, with late posts | 82 | 20 |
| An index, with late posts | 121 | 79 |

## Options
| Option | |
|---|---|
| Keep routed writes from waiting for scans | Their own parcels did not do it: a round that scans still comes before theirs, and groups need the scan. |
| Index the outbox by transaction, and skip those that are running | A further index for each write, and a backlog could no longer be taken in key order. Not built. |
| Post every entry from a deferred trigger | Each write pays. Not built. |
| Do that only inside a savepoint, after a transaction's first 64 entries | Built. Others see the same entries at the same moment, the commit, so no rule between stores changes. |

`SET CONSTRAINTS ALL IMMEDIATE` fires the trigger at once, which brings the slow scans back and loses nothing.
