# In a rolling upgrade, rollback stuck and writes stopped
Status: partly fixed. Row: H4. Checks: `operator-upgrade-bars-rollback` `operator-upgrade-restart-stops-writes`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
With one of five agents upgraded, `rollback` of a move did not end, and with `detach_after` a healthy new store was detached. With only the
controllers upgraded, a restart of the new store stopped writes for good.

## Cause
The controllers did not know an agent's release. An upgraded agent replaced the functions in a new store that another link shared, and
that link's earlier agent then called the store unavailable. And the controllers ordered a suspension that the second release's agents cannot carry out.

## Fix
An agent's watch names its release. Upgraded agents rank first, after live and not cut off. While every live agent is an earlier one, `detach_after` does not act.
While all are of the second release, no suspension of a move begins, and a restart gets an ordinary readmit. A suspension that is under way is finished.

## Test
`AgentUpgradeTest`. Both checks passed, the first without its `detach` argument.

## Cost
The first upgraded agent has every shard until the next one is up.

## What failed on the way
The first version took every agent that names no release for one of the second. An independent tester (a model) found that this stopped the third
release's suspensions in the middle of an upgrade (`operator-upgrade-ends-suspending`). Its agents are now known by their reports, which hold only what has changed.

Not tried: an index can still be suspended while controllers of the second release run, which stops them, as docs/upgrading.md says.
