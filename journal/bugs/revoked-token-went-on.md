# A revoked token went on working
Status: fixed. Checks: `loss-revoke-says-done`

## Cause
`tokens revoke` exited with 0 once the log had the change. A router that was cut off from the controllers never heard of it, and served through the agents for as long as it ran.

## Fix
- The command waits until each router on the roll has called with a table that new, and otherwise names it. The revisions stay in the controllers' memory, since a router repeats its own every 2 s.
- A router that reaches no controller asks an agent which secrets work, and the agent asks a controller. So a router that was retired while it was cut off stops honouring the token too.

The answer only takes secrets away. Taking the controllers' whole list was rejected: after their restore it would bring back a token that this router had seen end.
Passing the whole watch through the agents was rejected too, as it would put every router's routing table on the data path's connections.

## Left
A router whose agents are cut off with it honours the token. It is named, and no rule could reach it without stopping its traffic whenever the controllers are down.

## Test
`RollMembershipTest.aRouterThatIsCutOffLearnsOfARevocationFromAnAgent` and `ControllerNodeTest.aRevocationIsUnconfirmedUntilEachRouterHasCalledSomeControllerWithIt`.
