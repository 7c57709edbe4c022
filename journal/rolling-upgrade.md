# The rolling upgrade as a test

`ReleasedFleetIT` opens what a release stored, and `RollingRestartIT` restarts nodes of one build. Neither ran two releases together, which is
where [rollback had stuck](bugs/upgrade-bars-rollback.md). `RollingUpgradeIT` does.

## What it does
It builds 06b7e546 from the history, and that release starts the fleet, adopts the table and starts the migration. Under the checked load, each of three controllers, two agents and two
routers is then stopped and started as this build. A split, a move and an index's rebuild each get two cases.

| Case | Meanwhile | At the end |
|---|---|---|
| During the copy | No command. No request may fail while the controllers restart. Plain SQL writes throughout, and may get no error but a serialization failure. | Verify, cutover, rollback, and the history's check |
| In the window | In each of eight mixed states one store's server is killed and started, and the migration is rolled back, by each release's command in turn. One state has an upgraded leader and an earlier follower. | Contract, and the history's check |

Before each step it reads the nodes' command lines, since a node that had stopped would be started as an upgraded one.

## What it found
Nothing in the product. The first draft held the copy at its hold point, which an index does not have, and waited for a verdict that the upgrade had voided, as the manual says it does.

## What it leaves out
- The move has one old shard and no `amend`, since that release cannot do more on PostgreSQL 15.20.
- The window's case verifies and cuts over between states, which the manual does not allow, to have something to roll back.
- No disk is lost, and no Java client of that release runs. The second release is not run.
- A clone that lacks the commit skips it, and `bin/test` says `NOT TESTED`.

## Cost
In the last of three runs the cases took 145 to 267 s each, on 20 cores of a machine whose load average was about 170. It was not timed on an idle one. The class starts first, so that the other scenarios run beside it.

The case of the copy at first counted every request since its load began. It failed twice on a very busy machine, on requests that had ended 10 and 30 s before the first node was stopped.
Those show [the earlier release's stalls](bugs/stalls-on-a-busy-machine.md), and nothing about an upgrade. It now counts each request that ends after the upgrade has begun.
