# The DataSource wrapper

**Problem.** An SQL application must get P1 to P3 while its records are in two stores, with no change but its `DataSource`. JDBC offers
many ways to end a transaction or see its results, and the authority can move at any moment between two transactions.

## A connection that outlives its server

| Option | Fault |
|---|---|
| Fail the connection when the authority moves, and let a pool replace it | Every pooled connection gives one error at each handoff, where routed clients see a short wait. |
| Begin at `getConnection` or `prepareStatement` | An idle connection or a cached statement would hold the fence, and so hold up every handoff. |
| Begin at the first execution, and make the statement again on the other server (built) | Parameters must be recorded. Streams, and mutable objects in a batch, cannot be, and cost one `40001`. |

The driver's connection is in auto-commit mode between transactions. Otherwise a metadata query would open a transaction, with its
snapshot, ahead of the begin statement. Dynamic proxies pass the calls on; their cost was not measured.

## Round trips

Settling needs the transaction's id, which exists only after its first write. `SELECT pg_current_xact_id_if_assigned(); COMMIT` goes in
one round trip, and also fails in an aborted transaction, where a bare `COMMIT` rolls back in silence. The price is that a connection lost
in a read-only commit is reported as unknown, because the id was lost with it.

`rollback()` settles nothing. It would take seconds during an outage, and its failure would hide the error that caused the rollback.
In auto-commit mode the application has no commit to call, so there a statement's error is settled like a result.

## Stores that hang

A timeout cannot tell a hung store from a slow query. But an open transaction holds the fence, so only a detach can take the authority
from its store. The wrapper therefore polls the routes once a wait passes 200 ms, and cuts the connection when they have left it behind.

**A wrong guess:** that only transactions wait for the server. On a fleet with the new store under SIGSTOP, one reader stayed stuck for
13.1 s, until the store woke, while all others went on at the detach. It was in `close()`, where HikariCP restores the isolation level.
Closing now cuts the connection after 1 s. In the next run that reader's worst wait was 3.7 s, against 2.4 s for the writers.

## An outage

A transaction that has committed and cannot settle is unknown. After the first such failure, writers probe before they commit. They wait
250 ms at most, for one shared probe, because they hold the fence that a detach needs. With the new store down for 13.5 s and four SQL
writers, 4 transactions were unknown and 3,704 were rolled back.

## On a fleet

Two runs, from one shard to one and from one to two, on Java 17. Ten threads wrote and read through the wrapper, the record client and a
service route, across 11 handoffs, a detach of a paused store, a re-attach, a restart of the mirror, and contract. Of 211,329 acknowledged
inserts none was missing, and of 11,693 reported as not applied none was present. No request failed at a handoff.

The machine's load average was 14 to 60 on 32 cores. These are the slowest request around each of the eight
alternating cutovers and rollbacks:

| Through | First cutover, 1 to 1 and 1 to 2 | The other seven, 1 to 1 | The other seven, 1 to 2 |
|---|---|---|---|
| Records | 67, 50 ms | 10 to 32 ms | 14 to 43 ms |
| The wrapper, given both stores | 112, 91 ms | 8 to 30 ms | 15 to 59 ms |
| A service route, each backend given one store | 172, 220 ms | 20 to 48 ms | 33 to 69 ms |

A service is slower because a backend whose store has closed answers 421 only once the routes name the other store. Answering at once
would shorten that, but would turn each readmit into an error for an application that has no router above it.

## Behaving as the driver does

Three reports had one cause: the wrapper kept its own idea of the connection's state, and the server had another.
`setSchema(b); rollback(); setSchema(b)` left the old schema, because the second call was skipped as a repeat of one that the rollback had undone.
`setBlob` as a transaction's first call failed with `25P01`. And an error for which HikariCP drops a connection, such as `0A000`, came out as a
retryable `40001`. The manual also admitted that `SET` was lost at a handoff, which for a tenant's id or a time zone is a wrong answer.

| Option for settings | Fault |
|---|---|
| Keep a stack of setters, and pop it at each rollback and savepoint | It copies the server's rules, and misses `ROLLBACK TO` as SQL text, a failed commit, and `SET` itself. |
| Read all of `pg_settings` with the source `session` after each transaction | A round trip for everyone. It hides custom settings, and would carry one pool's own set-up to another store. |
| Note the names that a transaction mentions, and read those back when it ends (built) | A setting that only a function's body names is missed. |

That miss was a wrong answer too, for `SELECT set_tenant(7)` and for `set_config(?, ...)`. A name that is a parameter is now taken from the parameter. The names in
functions' bodies are looked up only when a connection changes server, in one round trip to the next one, and only if there are any is the session that it leaves asked, since that may hang. Doing so after each transaction would cost everyone that
round trip, and a list of such functions kept in the client would go stale, and miss triggers. The time that this adds to a handoff was not measured.

A session lock or a `LISTEN` cannot be carried, and to lose a lock in silence is worse than an error. So that connection is closed when it
has to change server, which is what the plain driver's user sees when a server goes away.

For large objects we did not list the methods that need a transaction. Any call that the driver refuses with `25P01`, with auto-commit off
and no transaction open, is made again inside one.

`LikeTheDriverTest` makes the same calls on the driver and on the wrapper, with 20 seeded sequences of settings, savepoints, commits and
rollbacks that have a handoff after each transaction. All seven of its tests failed before. Two were for faults that nobody had
reported: `closeOnCompletion` had no effect on `isClosed`, and one bad isolation level broke every later statement.
