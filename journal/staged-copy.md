# A staged copy for splits: half the work, and no faster
## The problem
The guarded copy took 57 of a split's 120 stream-seconds, and wrote 1.45 GB of WAL. A prototype with no control plane filled a bare table,
built its index afterwards, and took 6.2 s where the product took 13, though at a write p99 of 40 ms.

## Where the guarded copy's time goes
One shard: 175,000 employees, 2.1 million rows. The variants took turns chunk by chunk, on a busy machine.

| | Seconds | WAL, MB |
|---|---|---|
| The plan's `rows` query, which the next two include | 1.2 | |
| `INSERT` into the indexed table; claiming the version rows | 6.5; 1.2 | 364 in all |
| `INSERT` into a bare table | 3.0 | 169 |
| Building its primary key | 0.6 to 1.4 | 60 |
| Binary `COPY` out; into a bare table; into an indexed one, in key order (another run) | 0.8; 1.2; 4.9 | 68 bare, 226 indexed |

Timed one after the other, staging had seemed to save only a fifth. That was the machine's noise.

## Designs
| Option | |
|---|---|
| Drop the new tables' indexes, and give writers an overlay of their own | No swap. But each form of the mirrored write needs a second mode, and the generator reads a table's identity from its primary key. Not built. |
| The new tables are the overlay, and bare ones are swapped in | The live write is untouched, and giving up is only dropping a table. Built. |
| Fold before the swap | The last fold, under the lock, must find what was written since the one before. That takes a scan of the version rows, or a further trigger on each write. Not built. |
| Fold after the swap, from the old layout | The lock's length does not depend on the data. But stale rows stand for a moment, so tables with a unique rule across records are not staged, and keys to other tables wait for the fold. Built. |
| `COPY` through the agent | 100 MB less WAL a shard, and no less processor time. Not built. |

[staged-copy.patch](staged-copy.patch) applies to `8fe98717`. It has the model with seven mutants, the SQL, the simulator's store, store tests, and a scenario that kills the agents and
the server within each step. Its `bare_tables.sql` knows nothing of records, so a move could use it. A duplicate, a change to the tables, an amendment or
a reader that stays all leave the work to the guarded copy. The swap shares its lock with attach.

Two things that the tests found:

- A writer with an old snapshot cannot see the bulk. It met a duplicate key, and its record became a misfit with its stale rows still there. The guarded copy's
  version rows had been turning such a writer away. In the patch it fails with `40001`.
- A table among our functions is given `REPLICA IDENTITY FULL`, and took that along to the user's schema.

## Result
| | Guarded | Staged |
|---|---|---|
| The copy's processor time for a shard, with index and fold | 6.8 s | 3.0 |
| Its WAL | 364 MB | 230 |
| Verification | 5.3 s | 5.0 |
| `split` to verified, throttled, on a quiet machine; one run each | **18.0 s** | 19.4 |
| Its write p99 | **17.9 ms** | 22.0 |
| Its writes over 20 ms during the copy | **198** | 668 |

370 of the staged run's slow writes came within 0.7 s, about when the four shards would have built their indexes, swapped and begun to fold. That spent the window's
budget, and the throttle nearly stood still for the last 5 s. Which of those three steps is to blame was not traced.

**The guarded copy stays.** Under a limit on the p99, a burst costs more time than the processor time that staging saves. After that run the patch was changed
so that the fold locks no record that is already right, and is planned before it locks any. That form was not timed.
