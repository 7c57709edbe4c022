# Working behind PgBouncer

**Problem.** In transaction mode a pooler lends a server session for one transaction and then gives it to anyone. Whatever we leave in a
session is both lost to us and forced on the application. Managed servers also come with old defaults on the database or the role.

**How we know.** `Hosting` runs a store test behind a real PgBouncer, under 18 old defaults, or both. `ManagedServerTest` then takes every
session of the pool at once and lists its settings, named statements, advisory locks, temporary tables and channels. The list must be empty.

This entry was written afterwards, from the change and its tests. The alternatives below were weighed, not built.

| What lived in a session | Now |
|---|---|
| The agent's settings | Sent with each transaction as `set_config(..., true)`, in the same round trip as the statement |
| Named prepared statements | None behind a pooler |
| The advisory lock around a move's index build | A transaction lock on a second connection, because `CREATE INDEX CONCURRENTLY` cannot be in a transaction. The build counts only if that connection then commits. |
| The second in which a move's trigger last listed a plain writer | A look at the list itself. Two applications that shared a session hid each other. A serializable writer always inserts, since reading the list would make such writers fail each other. |
| A wrapped transaction's isolation level | `SET TRANSACTION` may come first; the wrapper's own opening statement used to precede it |

**The worst finding had nothing to do with poolers.** With `synchronous_commit = off` as a default, a routed write was acknowledged
before it was on disk. Agents now turn it on for themselves, and leave any other value alone.

## Telling whether there is a pooler

| Option | For | Against |
|---|---|---|
| A flag in the store's file | Simple | Forgetting it leaks our settings into the application's sessions, silently |
| Always act as if pooled | One path | Every direct user loses prepared statements, and pays for the settings in each call |
| **Compare `pg_backend_pid()` with the id given at login** | No setting; one query for each new connection | Relies on the pooler making up its own id, as PgBouncer does. Session mode gets the slower path too. Other poolers are untested. |

## What stays open

`CREATE INDEX CONCURRENTLY` and `VACUUM` have no transaction to carry our settings, so they run under the role's timeouts. `doctor` warns of that.

## PostgreSQL 18

The first run of the store's 423 tests on 18 found one difference, which failed three of them. The keys that `status` lists for misfits came
from `array_agg(label)` over a sorted subquery, beside `array_agg(DISTINCT reason)`. Newer releases sort the input once for the aggregate with
`DISTINCT`, so the keys came in the order of their reasons. An aggregate whose order matters now states it.
