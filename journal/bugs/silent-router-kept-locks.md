# A silent router's transactions kept their locks while no step waited
Status: fixed, where the agents' role may end the session

## Who found it
Torture's seed 60005. After a router's silent crash, the application's `ALTER TABLE` timed out on its lock for 90 s.

## Cause
Agents [ended unclaimed transactions](paused-router-held-a-handoff.md) only where one of our steps waited for them, and that dataset had no step to take.
We read this from the timeline and the code: nobody listed the locks in that run. The port's sessions also had the server's keepalives, of two hours.

## Options
| Option | |
|---|---|
| Keepalives alone | They do not run while a reply is unacknowledged, and a paused router's kernel answers them. So does torture's relay. |
| `tcp_user_timeout` | Linux also applies it to a full window, so it would end the session of a client that is slow to read. Not built. |
| End every unclaimed transaction | A router that is only cut off from the controllers would lose transactions that harm nobody. Not built. |
| **Ask after those that anybody waits for, and set keepalives for the rest** | Chosen. It costs each agent one reading of `pg_locks` a second on each database. |

## Test
`GateTest.withNoStepAnUnclaimedTransactionThatSomebodyWaitsForIsEnded` in the PostgreSQL store, and `LoginTest.theServerAsksAfterTheRoutersMachineAlsoAfterAReset`.
