# After the upgrade from 0.7, two kinds of rollback failed

**Found by** a tester, a model, which upgraded running fleets of 0.7. Neither lost a write, and neither was in a release.

| It showed as | Cause | Fix |
|---|---|---|
| A rebuild that 0.7 had begun: `rollback` exited 5 with a `NullPointerException`, for good. | The design had gained the traits that the plan made, and 0.7 had stored none. | With none, the plan itself tells what was made by hand, as for 0.6. An empty list would have counted every planned trait as that, and refused the rollback. |
| A cut-over move beside a `pg_dump`: `column "run" does not exist`, until the dump ended. | `with_unfinished` had a new result under its old name, so the agent did not fall back on 0.7's function. The dump held up the upgrade, which wanted to add columns to tables that it read. | The function has a new name. The columns went with [the capabilities that needed them](../work-that-never-landed.md). |

Both have one root: the code was written when 0.6 was the last release, and every test of an upgrade began there.

**Tests.** `ServingDefinitionTest.soDoesAFieldInARebuildWhoseDesignLacksWhatWasPlanned` failed with that exception. `ReleasedFleetIT` and `RollingUpgradeIT` now begin at 0.7.

## A relative
The functions' format rose to 8, and the release that an agent names did not. The controllers would have left shards with agents of 0.7, which cannot work on them. `AgentReleaseTest` caught that in the whole run. `RollingUpgradeIT` had passed all the same.
