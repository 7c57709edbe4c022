# A group's writes travel as row images

## The problem
While a whole database moved, pgbench through the port kept 4% of its direct rate before cutover, and 7% after. A transaction made over 100 calls of our functions, and each row was read five times:
to pack it ahead, to measure it, to send it, and before and after it was stored.

Two trials came first. [One](log-trial.md) kept a log of images and no versions, and reached 19 to 22% on 32 cores. [The other](wal-trial.md) showed that logical decoding adds only 1.4 times to a lean trigger,
needs a restart and more rights, and acknowledged a write with one copy after a restore. It was rejected. The first trial's estimate of the roofline is 40%, and a synchronous subscription keeps about 30%.

## Options
| Option | Verdict |
|---|---|
| A log and no versions, as in the first trial | No. The copy, verification, readmits and catch-ups all go by versions, and would have to be built and tested anew. |
| The log stands for versions that are stored later, in sets | Not built. Some 40 statements read versions, and each would have to read the log too, in the same snapshot and by an index on its keys. The table below shows what it could save: at most an eighth of the capture's cost. |
| Gather a block's images in a setting | No. It gave the first trial a third of its rate before cutover, but any session can reset or forge a setting. |
| Acknowledge once the new store has the parcel's text, and store the rows later | No. A round would take well under half the time, but a look at the new store could lack an acknowledged write. [That was tried by accident](large-transactions.md), and caught. |
| **Images beside the versions, stored as sets under the versions' guard** | Chosen. No rule between the stores changes, so neither does the model. |

The price is that nothing could be deleted. Datasets with a record API use the outbox, deposits, packing and steps in any case, and for groups those are now what an unusual write falls back to.

## The design
- **Capture.** One statement checks the fence, raises the versions, and writes the entries or steps with their images. The image is read from the table and not from the trigger's rows, which are stale if another trigger has written the row again.
- **Take.** It reads only entries, and keeps each row's last. So it waits for no lock on a table. A round's entries are cleared beside the next round, which passes over them by a snapshot.
- **Store.** For each table, one `UPDATE` and if need be one `INSERT`, parents first, or one `DELETE`, children first. `RETURNING` is compared with what came, so nothing is read back.
- **After cutover,** transactions that find three landings under way share the next.
- **Declining.** A table with an added column, row security, a trigger that stays or a key from outside declines when its statement is planned, at no cost afterwards. A row of over 32 kB, a misfit, a cascade, a unique swap or any error declines at run time.

Where every write declines, as beside a trigger that stays, each landing now pays for one failed try, of about 0.2 ms by estimate.

## Measured
With only these changes, one run on 32 quiet cores gave 957 transactions a second before cutover and 1,248 after, against 13,120 direct: 7.3% and 9.5%. That is scale 50 with 32 clients. With the port's changes too, but not yet the seal's slots, one run of `bin/bench tpcb` gave 9.2% and 8.9%, where a synchronous subscription keeps 20%.

On 2292c8fb5, with the slots too, one short run (4 s direct, 6 s in each phase) gave 1,285 before cutover and 1,396 after, against 9,888 direct: 13% and 14%. The direct rate was lower than in the first run; against that one's, the shares are 10% and 11%.

## Where the time goes
The CPU of one session for TPC-B's three updates, with the trigger's parts put back one by one. Each is the mean of two runs of 600 transactions on a busy machine, and differences under 60 µs are noise.

| With | µs |
|---|---|
| No triggers | 320 |
| Triggers that return at once: their conditions, transition tables and 17 pinned settings | 410 |
| The keys, from the transition tables | 570 |
| The writer's admission, once | 730 |
| The images | 810 |
| A bare entry, and no version: the least that a log could cost | 880 |
| All | 1,070 |

Storing the version and checking the fence are a quarter of the capture's 750 µs together. The rest is spread over five statements and six calls, and `perf` is flat. An insert into a table with no key costs 490 µs,
because it takes its version only at the commit.

The waits are larger. In that run a transaction before cutover took 33 ms, of which its `SELECT` waited 10 for the courier, and its `COMMIT` 10 more. A round took 6.5 ms for 25 rows: 0.7 in `take`,
2.4 in `land`, and the rest in the flush and in waking threads. Each waiter pays a round and a half.

## Wrong guesses
- That the versions were the cost. They are about an eighth of it.
- That the 17 pinned settings were dear. Without them the trigger was no faster.
- That overlapping a take with the landing before it would pay. On paper it saves half a take, since the parcel then waits for the landing.
