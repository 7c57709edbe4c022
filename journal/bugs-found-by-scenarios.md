# Bugs found by the scenarios

The scenarios are the `*IT` tests in `lab/`, which run on a real local fleet. A model wrote them from the promises, and it had not
written the product. The first 52 passed at their first real run, so what follows was found by reading their times.

## PostgreSQL compiled every look

| | |
|---|---|
| Symptom | 48 cutovers and rollbacks took 172 s. Timed one by one, a cutover took 2.6 to 3.9 s and a rollback 1.4 to 2.4 s, yet no routed request waited longer than 0.55 s. |
| Wrong guess | That routers were not confirming, so that each command sat out the 3 s that `--wait` allows them. The audit log showed the time passing before a command was committed as well as after. |
| How it was found | Stack samples of the command showed it waiting for `status`, which at rest waits for two fresh looks at each shard. On an idle fleet with an empty table, `status` took 1.0 to 1.2 s, and `pg_stat_activity` showed the look query running for about 0.3 s of every 0.5 s. |
| Cause | JIT compilation. The generated functions turn it off, but the look is a plain query. Its cost estimate is presumably high because our small tables are never analyzed; the plan was not examined. |
| Fix | `SET jit = off` in every session of an agent. `status` at rest takes 0.4 s, and the 48 handoffs 56 s. |
| Why it mattered | Each adopted dataset kept more than half a core busy on each shard, with no traffic at all. |

The figures are from single runs on PostgreSQL 15, on a 32-core machine that other work kept at a load average of 20 to 70.

## Seen, and left as it is

The 0.4 s that remain are two turns of the agents' 200 ms look. `cutover` pays them twice, at its gate and in its last `status`.
Clients do not wait for either.

## Reads starved on a slow machine
| | |
|---|---|
| Symptom | On two busy cores, after every process was restarted, `CrashIT` got 503 for a read although the migration was at rest. |
| Cause | A router gave a read up whenever its agent missed a 300 ms probe. With every agent that slow, the read went round them until its deadline, and each abandoned try added to the load. |
| Fix | A read leaves early only once, and then waits for its timeout. `ForwardingTest` has the case. |

## A killed controller that never ended
| | |
|---|---|
| Symptom | CI failed once: `ControllersIT.twoDisksFromBeforeACutoverWaitForTheThird` waited 120 s for a controller to end after SIGKILL. |
| Cause | In the harness. It waited until no process had that *name*, while the scenario's `up` was running, and `up` restarts a controller that it finds gone. |
| How it was found | By reading. A probe then showed a successor under the name at the first look in 3 of 16 runs on a busy machine. |
| Fix | It waits for that process id to go. The scenario is unchanged. |
