# A restore of the controllers sent traffic back to a former primary
Status: partly fixed. Row: new. Checks: `operator-restore-forgets-readdress`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A backup was taken as the manual asked, and a failover and `readdress` followed. The former primary was later started again. After `controllers restore`, an acknowledged value read as it had been before the failover, and new writes went to the former primary, under a healthy `status`.

## Cause
A recovery trusts the stores over the state, but asks the stores that the state names. The former primary looks like one that has only restarted.

## Fix
Orders carry the log's time and the shards that have been readdressed. Before an agent obeys orders with another URL for one of those, it tells the controllers what it holds. If their URL came with a recovery, and is older than the agent's, they take the agent's. The manual also asks for a backup after `readdress`. Left: if no agent has kept running, nobody knows. An agent that has restarted can serve the former primary until one that has not reaches the controllers.

## Test
`RecoveryTest.anAgentTellsOfAReaddressThatWasLostAndOfNoOther`, which cannot be built without the fix. `FailoverIT.controllersThatAreRestoredToBeforeAReaddressDoNotGoBackToTheFormerPrimary` fails without the agent's part.

## Cost
One more call from each agent when a shard is readdressed a second time. No stored format changed.

## What failed on the way
A mark in the store was weighed: the former primary is down when `readdress` runs, so only the new one could be marked, and nobody would look there.
