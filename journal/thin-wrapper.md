# The wrapper only picks a pool

**Problem.** [The first wrapper](sql-wrapper.md) kept the promises inside the application: it began each transaction, settled it, and carried the
session from one store's pool to the other's. That took 3,700 lines, and the 21 entries named `wrapper-*` in [bugs/](bugs) are nearly all one
mistake: JDBC was imitated from above, where most of a session cannot be seen. With the SQL port, the same work is done once, below every driver.

| Option | Fault |
|---|---|
| Keep both | Two holders of the commit, and two sets of session rules. The wrapper would also hold sealed records inside the application. |
| Delete the class | Programs that follow the last release's manual would not compile. A sharded application also still needs the dataset's placement rule. |
| Keep its methods, and only pick among pools that lead to the port (built) | About 600 lines, a third of them `DataSource`'s own methods. The pools' URLs change, which is an upgrade step. |

## Telling a pool on the port from any other

A pool that still leads to a server would be acknowledged with one copy, or be refused only once a move begins. It must fail at once, with `08004`.

| Way | Fault |
|---|---|
| The driver's URL or `getCatalog()` | Behind PgBouncer that is the pooler's own name. |
| A ParameterStatus from the port | It needs the driver's class, and PgBouncer passes on only the ones that it tracks. |
| A setting that the port gives its server session, `switchback.database` (built) | One query for each pool, once. |

The name also shows pools in the wrong order. The first draft parsed it with a pattern of its own, and took a part of the new store by that store's rule only if the
name was pinned. The port goes by the number of parts. Both now use `DatabaseName`.

## Which pool

The routes name the authority, and its list gives the pool. But from 1 shard to 2, the old store's one pool comes to span two servers at cutover, and a connection
that is held would fail. So where the other store's list has one link in each part, it is used from the start. From 3 shards to 5 neither list has, so a list may
be any multiple of its store's shards: 15 pools follow every handoff.

The connection is still lazy, only because `getConnection` declares no exception. Routes are fetched in the background each second, and awaited after
five idle seconds or a refusal.

## What it still changes

| Failure | Why |
|---|---|
| `SB421` becomes `NotAuthorityException`, and `57P03` becomes `08001` | The manual promised those. |
| A lost socket in a commit becomes `08007` | When the router itself dies, the driver says `08006`, which the port uses for "no effect". A program that retries all but `08007` would write twice. |
| A failed batch cannot be run again as it is | See [the bug](bugs/batch-dropped-at-retry.md). |

## Its tests

The old tests ran against a fake router and a fake `begin` function. Those that assert what an application sees now run on a real move, through the port, once from each side:
`LikeTheDriverIT`, `FollowingIT` and `CancelledCommitIT`. Those that asserted a refusal which the plain driver does not make (`COMMIT` as text, `LOCK` before the
snapshot, a stream parameter across a handoff) now assert the driver's result. Those of the wrapper's own machinery went with it: its settle requests, its borrowing on
other threads, and its replay of parameters.

On their first run through the port, 8 of 68 cases failed, for five causes:

| Case | Cause | Outcome |
|---|---|---|
| A function that puts a setting's name into an `EXECUTE` | The port went on without the setting, in silence | It ends the session |
| One of the settings that follow a handoff | The port could not read the session's state | Fixed |
| A cancelled wait for a standby, under `client_min_messages = error` | The server's only sign is a warning, so the commit was acknowledged | Fixed |
| `SET TRANSACTION READ ONLY` after a write, after cutover | The seal is a write, and PostgreSQL makes no transaction writable again | It gets `25006`, and nothing is applied |
| psycopg's pipeline at a detach after cutover | Rows were passed on without their description | Fixed. Such a transaction is still ended, so `DriversIT` detaches from the old store, and `DetachIT` from the new one |

The forms of a transaction all passed at once, since the port's prototype had been built against them.
