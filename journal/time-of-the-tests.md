# Halving the tests' time

## The problem

`bin/test` took 38 minutes on 32 cores, and 49 on a busy host. Maven made the scenarios wait for the store's tests, which used 7 cores for 17 minutes.
The run needed about 580 core-minutes, so no schedule alone could bring it under 18.

## What was changed

| Change | Gain by itself |
|---|---|
| Build once, and run the suites side by side, each in a Maven of its own | The store's 17 minutes, and the 9 of the last stage, leave the critical path |
| Lint a copy meanwhile | About 3 minutes off the start. It also sees every file, where an earlier build could hide some. |
| The quick compiler only, in the scenarios' nodes and the last release's | The optimising one had taken 23% of the scenarios' CPU |
| Poll less often as a wait grows. Each `status` is an entry in the controllers' log, and a waiting scenario asked for fifty a second. | Not measured apart |

With the last two, the scenarios took 290 core-minutes, where they had taken about 430. The suite changed meanwhile too, so that is no exact comparison.

Maven 3.8 finds another module's classes only if `compile` has run in the same call. So each suite calls `compile` with the compiler and the resources turned off, and names
its tests by a pattern. The pattern of `modules` is "all but the others'", so no test can fall between them. JUnit's console launcher would have needed no Maven, but a second copy of its settings.

## How many at once

| Fleets | Beside them | Load average | Result |
|---|---|---|---|
| 10 | The modules' tests and lint | 150, with 240 threads ready to run | Stopped after 3 minutes |
| 7, on 24 cores | Other work, on about 15 cores | 110 to 165 | 24 minutes, and no failure that the load explains |
| 9 | Two forks of the store's tests, four more lanes, and a few other checks | 130 to 145 | Two thirds done after 15 minutes. Three tests failed that had passed in earlier runs. |

The three were `RejoinTest`, in which two controllers elected no leader, `SearchSwitchIT`, whose search got 503 after a takeover, and `RacesTest`, which seems to have missed a
wait of 25 ms. The last two had failed before at loads over 130. None was traced, and no limit was loosened. We took seven fleets, one fork and four lanes.
A fresh clone then took 21 minutes, at a load of 70 to 115, with a few other checks beside it. The scenarios and the store's tests took 19.5 each.

## Where the rest goes

| In the scenarios | Core-minutes |
|---|---|
| Agents | 91 |
| Controllers | 75 |
| PostgreSQL | 70 |
| Routers | 30 |
| The tests' own JVM, with their load | 19 |

The store's tests take about 80 more, nearly all in PostgreSQL, and everything else about 45. An idle fleet uses a quarter of a core, and starting one takes about 26 s of CPU.
Over 500 nodes are started, so a cache of classes for the nodes should save ten core-minutes or so. It needs jars, where the tests use folders, and was not tried.
Nor were template databases for the store's fixtures. The rolling upgrade is the longest case, at 9 minutes, and starts first.

## Two failures on a busy machine

`SearchSourceIT` met [a real bug](bugs/lazy-default-taken-for-a-rewrite.md), which the load only uncovered. `ReshardIT`'s 503s came once more, at a load of 110, as a stall of 10 s during `start`
just after a shard's functions were replaced. That one has not been traced.

## Fewer at once
As the suites grew, seven fleets and four lanes failed three whole runs in a row, with six different tests. Two of those had nothing to do with the load:
a pattern that matched a random name once in 140 runs, and [a bug](bugs/fresh-epoch-taken-for-a-restart.md) that its test usually outran. Searches that failed for mere slowness were a third cause.

To find other tests that pass only by outrunning an agent, we ran every scenario once with pauses of 1 to 2.8 s put at random before commands, statements and requests, for up to a third of each test's time.
None of the 364 failed for it. That samples each place, and does not try them all.

A run that fails for no reason costs more than the minutes that it saves, so we went to five fleets and three lanes.
Beside three runs of torture, at a load of up to 330, that took 34 minutes, and no test failed for the load.
