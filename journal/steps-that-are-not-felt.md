# Steps that the application does not feel

## The problem

At 4,000 writes a second, a 10 s window may have 400 over 20 ms. In trials expand alone made 380 to 655, attach 115 to 270, and the build 118 to 205.
No throttle can mend that.

We logged every statement of one shard under 700 writes a second, on a shared machine. The times here are from that log unless they say otherwise.

| Event | Lock | Then each session that writes spends |
|---|---|---|
| The new tables are made | None | About 35 ms. The stand-ins had a schema of their own, and any change to `pg_namespace` voids every plan in the database. |
| Mirroring begins | 44 ms: catalog views 9, triggers 8, `DROP SCHEMA` 9, and 10 for a commit that unlinks files | 60 to 90 ms, over its first three calls |
| Attach | 20 ms, 4 of them planning a query about partitions where there were none | 30 to 50 ms |
| `ANALYZE`, `VALIDATE`, `RESET` | None | 20 to 50 ms, more than once |
| Contract | 47 ms | 60 to 80 ms |

Reads and writes shared five sessions, so each of the five paid, some a fifth of a second later, with a hot key waiting behind them.

One group of six mixed writes, timed by `track_functions`, with `is_plain` already worked out only once:

| The session | ms |
|---|---|
| Warm | 5.6 |
| After DDL on the new table | 8.1 |
| After DDL on both tables | 14.3 |
| With every plan void | 26.3 |
| New | 56.8 |

The profile is flat but for `tags_stand`, at 3.6 of the 26. So there is no one thing to cure: there must be fewer events, and fewer sessions that pay.

## What changed

| Change | What it takes away |
|---|---|
| Stand-ins are made in our own schema | The first event |
| The old functions are renamed under the lock, and dropped after it. Their empty schema stays until the next swap. | Up to 19 ms of lock. A backup that reads their tables no longer holds up expand. |
| The catalog checks are a function, which is run once and rolled back before the lock | Planning: most of 9 ms at expand and of 4 at contract, and likewise in a move or an amendment |
| Covering partitions returns at once if there are none, and the block that locks is compiled before it stops our calls | Up to 7 ms of each lock |
| The build is one transaction | In trials, its slow writes fell to 5 to 21 |
| `is_plain` is worked out once for each replanning | In trials, cold writes cost 13 ms for 27, with no gain seen under load |
| `tags_stand` plans its view only if the dataset has a type or partition to watch | About 2.5 ms of each replanning |
| Reads have two sessions of their own | Two of the five sessions that paid for the write path |
| Templates are parsed once, a scope is a chain, and a probe asks for columns alone | Part of the 150 to 250 ms that Java spent on each generation's text |

Only their sum was timed under load, on an idle machine and beside a new throttle. Expand made 384 and 265 slow writes in two runs, for 550 and 798.
The aim of 200 for all steps is **missed**. `status` showed the first chunk after 2.46 s, for 2.5 to 2.7: **no real gain**, against an aim of 1 s.

Later runs gave expand 370 to 440. In one whole job on 100,000 records, expand made 274, cutover 33, rollback 18 and contract 510. The longest waits were
97, 38 and, at contract, 196 ms, which misses 100. After expand's lock, and after attach's, single calls still took 14 to 29 ms. So what is left is planning.
Contract still drops the old functions under its lock, since their views pin the columns that go. On 64 shards of one machine, at 6,250 writes a second, expand alone
made requests fail. Nothing yet has shards take turns at it.

## Where the time before the first chunk went

| | ms |
|---|---|
| The rehearsal: some 40 catalog lookups, a state schema, all functions, two readings of the facts, and 400 records | 1,300 |
| Committing the command, and the orders' way to the agent | 250 |
| The new tables | 200 |
| The functions, a second time, and the swap | 550 |
| The first look, and dividing the keys | 190 |

All of it is serial, and the rehearsal must end before anything changes. Under a second needs a rehearsal that makes only the functions that it calls.

## Not built

**An expand that changes one row.** Our guess was that the new functions could be warmed beforehand. They cannot while their bodies name a schema that gets its name
at the swap, since that rename voids every plan again. Replacing a trigger voids the plans on its table too. It needs a schema for each generation, made in advance,
which the agents call by name, behind triggers that never change. That touches every template, the port and the index feeds.

**Raising the epoch apart from the swap.** In the log the stale calls planned the first half of `write`, which the retries would otherwise have had to. We reckon 3 ms.

**Plain SQL on a hot row.** `--load sql` had a p99 of 317 ms in its one run. We have not traced it. The likely cause is that each of a shard's 16 sessions plans our
triggers while it holds the hottest row, so that their stalls add up.
