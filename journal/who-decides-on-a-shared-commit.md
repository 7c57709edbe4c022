# Who decides whether writes may share a commit

Triggers [lost history](bugs/clients-shared-a-transaction-under-triggers.md) when clients shared a transaction. Only the last option was built, and none was measured.

| Option | Verdict |
|---|---|
| A savepoint for each write | The transaction id, local settings and notifications stay shared. |
| No group commit at all | Right, but tables with no code of the user's would pay for nothing. |
| The agent reads the catalog and decides | A new trigger is missed until it looks again. |
| Share only where `is_plain` holds | Any partition, domain or cascade would lose group commit. It also misses a default that calls a function. |
| Each store decides in the transaction, and the agent remembers a no | Chosen. What the agent remembers can cost speed, but never a right answer. |

The store asks before the writes, so that no trigger runs in vain, and after them, since only their locks keep a `CREATE TRIGGER` out.

The refusal is `55P03`, which an agent of 0.5 already answers by sending each write alone. The old store learns that a transaction is shared
from a step numbered -3, which the functions of 0.5 pass over. So no format changes.

At first every trigger counted. That took group commit from a hot record whose trigger only works on its row: with a commit of 10 ms, it could take
under 100 writes a second, and `stress-hot-record-never-recovers` sends 150. So a PL/pgSQL trigger passes if each of its words is known to be blind
to the transaction. `now()` is not.
