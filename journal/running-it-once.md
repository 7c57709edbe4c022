# The port runs it once, and never guesses

## The problem
Ten known issues of 0.6 were the port's. They had two causes. It learnt things by trying: whether a procedure commits, and whether a gate still stood. And where it could not ask, it answered: beside a silent store,
after a failed request, or for an idle session that meets no gate. The port had also become 30 to 50% slower in 0.6, so no fix could add to a usual transaction.

Statements and round trips that the port sends a store, counted in `Upstream` against the tests' stand-in store, for 0.6 and now. Calls to agents are not in them, and did not change.

| | No move | Before cutover | After cutover |
|---|---|---|---|
| A lone read | 4 in 1 | 6 in 1 | 10 in 2 |
| A lone write | 5 in 1 | 5 in 2 | 10 in 2 |
| A block of a read and a write, whose `BEGIN` comes with the read, as from pgjdbc | 7 in 3 | 8 in 4 | 14 in 4 |
| The same with `BEGIN` alone, as from libpq | 7 in 3, **now in 4** | 8 in 4, **now in 5** | 14 in 4, **now in 5** |
| A lone `CALL` | 5 in 1, **now 6 in 2** | 5 in 2, **now 6 in 3** | 10 in 2 |
| One that commits | 7 in 3, **now 8 in 4** | 5 in 3, **now 8 in 4** | Refused |

Nothing was timed.

## BEGIN
`now()` is the moment at which the server read `BEGIN`, and nothing can set it. So a request that ends in an empty block now sends `BEGIN`, and waits for the answer. The gate still comes with the first statement.

| Option | Why not |
|---|---|
| Answer first, and send it behind | It saves the round trip, but `now()` can then be later than a clock that the client read after the reply. |
| Take the gate with it | A pool's empty block would hold up every handoff. |
| Take the gate under a savepoint, so that a turned one keeps the block | Two statements more in each block, for a block that is empty during a step. |

- A session that was idle through a step has a stale gate, and would begin again at its first statement. So after any change of the routes, its next lone `BEGIN` first tries the gate.
- A `BEGIN` never fails. psycopg2 takes a failed one for no transaction, so its `rollback()` would send nothing. It waits half a second for a closed store, and leaves the error to the first statement.
- **A wrong guess:** that the wait for orphans could move ahead of the `BEGIN`, and be repeated inside the block as for any later request. `HolderTest` showed a `REPEATABLE READ` block that took its snapshot in that wait, and missed the commit.
  The first statement now only checks, in the statement that marks the gate as passed, and the block is begun again if there is an orphan.

## Procedures
Before a `CALL` or `DO` outside a block is bound, the port reads its text and that of what it calls, with its own lexer. With a `COMMIT` or `ROLLBACK` there it runs outside any block.

| Option | Why not |
|---|---|
| A regular expression in the server, which fails in the same packet | It saves the round trip of a lone `CALL`. But a comment that says "commit" would cost a procedure its gate, and a long argument would have to be kept for a second sending. |
| Remember each procedure's verdict | A replaced one would get `2D000`. |

A procedure that has a `COMMIT` and does not reach it used to hold the gate, and now does not. After cutover, and beside another dataset's copy, it stays in a block, so only one that does reach it is refused.
The code that gathered a `CALL`'s arguments for a second sending is gone.

## Advisory locks
The plan was to open the next store only once the holders had ended. That needs two things which a store lacks: to tell the port's sessions from direct ones, which may hold a lock for weeks, and to reach their routers.

| Option | Why not |
|---|---|
| End the holders from the store | It needs `pg_signal_backend`, and would end the monolith's sessions too. |
| Ask the routers through the controllers, with both stores closed | One silent router stalls every writer, or is guessed away. |
| Mark each of the port's sessions with a lock of ours | `DISCARD ALL` drops it, and it still tells no router. |
| **The agent takes the same locks in the next store, before it opens, and lets each go with its holder** | Taken. Nobody waits but those who want that lock. It also covers a paused router, and a lock that a function took. A direct session's is kept too, but only while that agent runs, and not if it is taken later, so nothing is promised for those. |

It costs a handoff one look at `pg_locks`. A session that is known to hold a lock now ends as soon as its router hears of the handoff. At first the locks went with the agent, and its death also delays the routers' news. So after each change its session sleeps in a statement for 15 s, which a server finishes before it notices a dead client.
A table that a loop in the server obeys would need no such time, but would hold a snapshot for as long as any direct session keeps a lock.

## Lost notifications
No SQL shows a transaction's notifications, nor who listens. So all direct sessions are ended, but only where a function or rule notifies, or a sealed transaction's session did. The routers say which sessions are theirs:
ending those too would turn their commits in flight into further lost ones. A sequence in the store notes what has been seen to, so another agent takes over, and the resolver itself still needs no controller.
Without the right to end them, `cutover` is refused. A `NOTIFY` that is first seen after it is refused at its commit, if a session is there that could not be ended. A superuser's counts for neither, or a DBA's `psql` would stop the application.

## A named old store
To refuse every read beside a silent new store would have been simple, and would have stopped them in each outage. But the old store keeps its yes to a commit until the new one has been seen to have that.
With no such yes it cannot be ahead, and answers at once, with no call to an agent. Otherwise the new store must answer, or the read gets `40001`.
On the way we found that an alibi could pass such a read too, since it looked only at the outbox.

## Neighbours
| Hole | Now |
|---|---|
| Parallel workers | Beside a copy the port turns them off. Where they are on, a reader's lock counts as a read. |
| A procedure that commits | Refused at its commit beside a copy. In an old store the neighbour's links are settled before and after it. At first that was only after, and a tester (a model) had every such procedure applied and told `08007` while the neighbour's new store was down. |
| A request that fails later, or asks for its rows by `Flush` | The rows are withheld, or checked first. |
| An old store's unsettled writes, and its disk from before `start` | Sessions there ask too. 0.6 had rejected that for its round trip. |
| Two spellings of a host | Every session asks its store once at each step of any other dataset's move, and in each request while one is being installed. `SameDatabase` at `plan` would have needed every store to answer, and refused a pooler's second name. |

A large result leaves before its session can be asked, and to hold it back would refuse a dump of the session's own tables for as long as the neighbour is copied. So past 256 kB a second connection asks about the first one's locks, for each such stretch.
**The first try showed every row.** The server had written the result into the socket, failed the port's own check behind it, and given its locks up, all before the second connection had logged in. That now also asks whether the transaction still stands.

An error's own text is still shown, since a failed block answers no question.
