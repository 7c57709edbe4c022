# A paused router's open transaction held up a handoff for ever
Status: fixed, where the agents' role may end the session

## Who found it
An independent tester (a model). A cutover stood still on three links of six for the four minutes that it waited.

## Cause
Each of the port's transactions holds the gate, and a step waits for that. The kernel of a paused process goes on answering, so no socket closes. To the server
the session looks like that of an application which is thinking.

## Options
| Option | |
|---|---|
| The port sets `idle_in_transaction_session_timeout`, and keeps its sessions alive with a Sync | It needs no right and no controller. But it would override the application's own timeout, and that timeout does not cover a server that is blocked writing rows to the router. Not built. |
| The session carries its router's name | A custom setting cannot be read from another session, and `application_name` is the application's. A restarted router would also answer for sessions that its last run left behind a dead link. |
| **The routers claim their sessions** | Chosen. A session is named by its process id and its server's start. An agent whose step waits for one asks a controller, which asks every router. |

## Fix
A transaction at the gate that a step waits for is ended once no router has claimed it three times in a row. That is safe even if the router was only slow: nothing of it was acknowledged, and the
resolver finishes a sealed one. It is in the store's driver, so it serves every step that waits, and not only a handoff. While no step waits, nothing is asked.

The agents' role needs `pg_signal_backend`, or the session's role. Without it the agent logs the refusal, and `status` names the session as before.

## Test
`GateTest.aCutoverEndsTheTransactionThatNoRouterClaimsAndWaitsForTheOthers`, and `PortGatesIT` with a router that is really paused.
