# How the port's transactions enter a store

## The problem
The port must know, for each transaction, whether the store is the authority and how to commit there. A handoff must also wait for transactions that have begun and not yet
written, or their first write would fail. The wrapper began each transaction with a call that took the fence lock and returned a ticket. That call takes the snapshot, so
`SET TRANSACTION` and `LOCK` had to be moved ahead of it by reading SQL, and some forms of both were refused. It also cost a round trip.

## What we built
Each dataset has an empty view, the gate. The port sends `BEGIN; LOCK` of it in the same packet as the client's first message. `enter` is asked once, and its answer holds for as
long as the gate's schema keeps its name. A step that takes the fence lock first locks the gate, and renames the schema. Queued transactions then fail with `3F000` before any
of the client's SQL has run, and the port asks again.

| Choice | Other option | Why |
|---|---|---|
| Rename the schema | Rename the view | That needs `ACCESS EXCLUSIVE`, which a dump's lock on the view holds up for hours. |
| | A new view each time, and `REVOKE` on the last | A superuser's `LOCK` would still pass. |
| Transactions lock in `ROW EXCLUSIVE` mode, steps in `SHARE ROW EXCLUSIVE` | `ACCESS SHARE` against `ACCESS EXCLUSIVE`, as in the prototype | There a running `pg_dump` held up every handoff. The plan was to skip the lock when only sessions that are not the port's held it, but `pg_locks` cannot tell those apart. The stronger mode is still a fast-path lock, and is legal in a read-only transaction. It needs only the right to insert, into a view that can take no row. |
| A random suffix | A counter | A restored disk would give out a name again, and there is no counter to store. |
| Rename only where an open slice changes | Also when a store opens | A rename resets every cached plan in the database. That would undo the warming of the new store at the moment of cutover. No session has entered a closed link, except one that names the old store, and that one always behaves as if the store were open. |
| `enter` returns the types' numbers | Carry them in the routes | They would enter the controllers' log, and be stale between looks. The router keeps the last answer of each server, so it has them when that server is dead. |
| A notice that says what to settle | Go by the session's mode | The notice also covers an index that is attached with no turn of the gate, another dataset that a trigger writes, and a deferred trigger at the commit. `INFO` is the one level that `client_min_messages` cannot hide. |

An event trigger can forbid `ALTER SCHEMA`. A rollback made no DDL before, and must not start to need any, so that failure is ignored. The triggers still check the fence.

In the prototype the gate and the explicit commit cost the server 13 to 18 µs for each transaction, which is a third of the rate of the cheapest selects.

## Reads before cutover
A read must not show a write that only the old store has. The prototype answered at once. We ask `unsettled` in the same packet, behind the query, and go to an agent only if the
link's outbox has another transaction's entry. Asking first would miss a commit in between. Under `SERIALIZABLE` it says yes without looking, since writers that all read the
outbox and all insert into it would fail each other.

## Calls to agents
Settles and vouches with the same epochs share a call, which must have begun after the session asked. Three could be under way at first, and [now eight](a-moves-live-write.md): with one, most callers would wait out two
calls, and the agent shares its rounds anyway. The number was reasoned, and not measured. They pass no shedding, because a refusal after the commit is an unknown outcome.
A landing is sent again only after an answer that says it was not taken. Routers accept none of these from a client, but for the settle that earlier wrappers need.

## Sessions at a cutover
The controller asks the routers when the command comes. Sending them with each watch would have been up to 2 s stale, and could not try a login. A router that is silent for 500 ms counts as
having none: the check spares errors, and a hung router must not stop a cutover. A canary first rounded down, since rounding up turns 10% of one link into all of it. But the manual promised at least that share, and a scenario that
asked for 30% of two links was refused. It now rounds up but leaves one link, so only a move of one link is refused.

The design also refused a role that has rights on a table which the new store lacks. We left that out. An owner has rights on everything, so it would stop nearly every
extraction with no way round, and the failure that it predicts is undone by a rollback.

## Mistakes
- A release locked the tables and then dropped the gate, while the port's transactions lock the gate and then wait for a table. Under steady traffic it would never have ended. It now takes the gate first.
- The sweep of tombstones shared the steps' locking function, so each sweep waited for every open transaction and reset every cached plan.
- `pg_dump` through the port failed, because it forbids views in its session and `unsettled` read one. Only a real dump showed that.
- Moving the writer's checks out of `capture` dropped, for agents, the setting by which a landing remembers which other moves it has reached. No test failed, because the one for it
fakes the other move. It was found by reading.
