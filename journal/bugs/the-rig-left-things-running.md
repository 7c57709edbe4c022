# Three faults of the tests' rigs

**Found by** a model that traced why tests failed now and then. None is the product's.

| It showed as | Cause | Fix |
|---|---|---|
| `NamedStoreTest` was told that a read of a table which stays must wait. | It asked in the session that had made the moving table. PostgreSQL counts the scan for the primary key against that session until it flushes its statistics, a second or more later. A fast machine got there first. The product rightly waits when in doubt. | It asks in a session of its own, and every test's database flushes after its schema. |
| A stopped agent was seen working 1.7 s later, in a store that its test had begun to change. | Closing an agent only interrupts its threads, since a real one's process then ends. | Every call to a store passes a `Lifeline`. Stopping refuses further calls, and waits for those under way. |
| `ReleasedFleetIT` could not run twice on one machine, or beside an OpenSearch on its usual port. | The stored Raft logs name ports from 9301. | `StoredPorts` rewrites two digits of each port, and the entries' checksums. |

Waiting for the agent's threads was the first idea, but some thirty places start one. A driver of the agent's own, closed with it, would have ended the sessions that several tests still use.
