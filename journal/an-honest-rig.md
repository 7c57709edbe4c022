# An honest rig

## The problem

`split` flattered us in three ways. Its servers had 2 MB WAL files, which hid what a new 16 MB file costs. All of its load went through the agents, which are
all that the throttle sees. And the peer ran flat out, so nobody knew its time at our latency. One figure also took minutes, and did not say which step was slow.

## Choices

| Question | Taken | Left |
|---|---|---|
| Files to recycle | Written files are linked into `pg_wal` under their future names, as a checkpoint leaves them. | `pg_switch_wal` and a checkpoint write each file twice. The checkpoint would also put full-page writes into the run. So no run meets a checkpoint, which favours every side. |
| The tests' servers | They keep 2 MB files, since there are hundreds of them. | |
| Timing a release | `--programs` gives the nodes its class path, and loads its command in a class loader of its own. Its nodes get today's JVM options. | Its own `bin/bench`, which has the old servers. |
| Checking plain SQL | Each write returns the row and the server's clock, taken under the row's lock. That orders a key's writes. | One session for each key would order them too, but would queue other keys behind a hot one. |
| A peer that holds 20 ms | Five fixed rungs, searched in the first run only, so that a later miss is reported. | A finer search: each try costs a fleet. |
| Slow writes by step | By the times that `status` shows, with the ten worst tenths of a second beside them. That works for any release. | Marks inside the agent would be exact, but only for this one. |

## First figures

On an idle 32-core machine, with `--until verified --warm-up 14`, a run takes about 70 s. These are single runs, from before [the steps](steps-that-are-not-felt.md) and the throttle changed.

| | Seconds | p99 | Over 20 ms: expand, copy, verification |
|---|---|---|---|
| 5869502b | 27.1 | 19.7 | 701, 360, 2 |
| The code of that day | 75.5; 26.4 | 18.4; 24.1 | 550, 1,624, 19; 798, 723, 25 |
| The peer, unthrottled | 17.9 | 57 | |

`--schema wide` came later. Its keys are addresses, each chosen so that its hash gives the shard of its number's remainder, which let the checker stay as it was.
Its plan spells `record` with `jsonb_agg`, and its peer builds the two further indexes after the copy.
