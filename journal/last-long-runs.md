# The long runs at the end of the round of fixes

All ran on PostgreSQL 15.20, on one machine of 32 cores that other tests shared, mostly at a load average of 100 to 230. [What the fixes cost](cost-of-the-fixes.md) was measured apart.

## Torture

`bin/torture --seed N --duration 3m`, each on 4 cores, which is half of what earlier runs had. Only the three even seeds had three search nodes. None was run again.

| Commit | Seeds | Result |
|---|---|---|
| 8ff4ad2c | 30101 to 30103, 30105 to 30107, and the odd ones from 30109 to 30121 | Clean |
| 8ff4ad2c | 30104 | Four `PROGRESS` violations. Commands timed out, and no migration finished its copy within 90 s of the last fault. |
| 3ab75e6c | 30201 | One `PROGRESS` violation. OpenSearch took 50 s to start after a crash, and the index was still catching up at the limit. Searches were served later. |
| 3ab75e6c | 30203, 30205, 30207, 30209 | Clean |
| 8086860a | 30301 | Clean |

Both failures look like starvation, but that was not shown.

Earlier, 21 fresh seeds between 9900 and 10001 were clean at bb839dcb. Seed 9761, at 5c507706, gave [one violation that was probably the checker's](bugs/refused-write-was-stored.md).

## Mutants

`bin/mutants` at 8ff4ad2c caught 52 of 57. These were the others.

| Mutant | What happened |
|---|---|
| `gate-verified` | It survived 3,000 seeds. It is now held to a test of `GatesTest`. |
| `version-guard`, `stamp` | The stores in memory failed, but the same seed passed with the mutated SQL. The cause was not traced. |
| `run-token` | The stores in memory failed. With the mutated SQL one query never ended, and the run was killed after 35 minutes. |
| `search-posted-more` | Its test did not fail. The cause was not traced. |

## The testers' checks

At 8086860a, 179 of the 183 passed in one run. The other four are open bugs: `admitted-plain-sql-lost`, `admitted-unfenced-write-gives-way`, `control-restart-with-one-dead` and `user-adopted-drop-type`.
One condition in forms.sql changed afterwards.

## The independent check of the promises

Eight runs from seed 95442392, at 5d57f80b, beside the fleet scenarios, at a load average of up to 350. No node was cut off, for lack of `nft` or `ip`. **Two runs passed, and six did not.** P1, P4 and P5 held in all, and the sequences of restores passed.

| Seed | Broken |
|---|---|
| 95442395, a split | P2, P3, D2, D36: [one wrapped read found no row](bugs/wrapped-read-found-no-row.md). |
| 95442394 and 95442397, indexes | D31, and in the second D14: work had not resumed 90 s after a restore. Both had caught up after about 65 s, so it was probably the load. |
| 95442396, a move | D14: a rollback was twice refused with `old_store_unreachable`. It was a detach while the old store was dead, and was accepted once that was back. |
| 95442393 and 95442398, moves | D48: `rollback --all` left `switchbackkept_employees`, where [rows with no other copy](../docs/kept-rows.md) are kept. |

A tester (a model) who wrote none of the fixes judged these, and dealt each of the faults that they leave out, once. A hung leader or controller, a leader's clock that is ahead, a store that is dumped and restored, and
connections that are silently forgotten all passed. An old store that comes back empty stalled (D31), and agents or routers that restart with no controller served nothing (D30). Both are known issues.

## A new user's path

At 8ff4ad2c a tester (a model) ran the demo in a fresh clone, the three tutorials word for word, and the demo from the archive, on 4 cores beside another fleet. All ended well, and the promises held.
But in each demo about 1,600 of the move's requests failed, and 92 and 192 searches, many in steps with no fault. That was not repeated on a quiet machine.
