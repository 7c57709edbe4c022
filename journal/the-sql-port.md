# The SQL port's sessions

## The problem
Django, Redmine, Gitea and pgbench could not be moved. Only the Java wrapper followed a handoff, cutover was refused while anything else wrote, and before cutover such a commit
had one copy. A proxy that speaks PostgreSQL's protocol serves every language. It has to do three things that a pooler does not: hold a reply until the other store has the write, keep a
transaction open while the old store decides, and take a session to another server. [The gate](the-ports-gate.md) and [the seal](sealing-a-commit.md) have the stores' side.

## Where the connections are
| Option | Verdict |
|---|---|
| **One server connection for each client, in the router** | Chosen. The servers get the connections that they have today, and a session needs no emulation between handoffs. PgBouncer works in front. |
| A pool by transaction in the port | It would break settings and prepared statements all day, to spare a problem that comes twice in a move. |
| Connections in the agents | A hop more for each statement, and an agent's failover would cut every session. |

## Who judges the password
Passing SCRAM through needs a superuser to read the verifier, and the same salt in both stores. So the port takes the password in clear inside TLS, and logs in with it. A store that says
`trust` to the routers would then admit anyone as any role, so it is refused. Clients with `channel_binding=require` cannot log in that way, which `--sql-passwords` mends.
SCRAM's 4,096 rounds run off the event loops, and once for each password and salt. We found no maintained server-side codec, so `pgwire` is ours, on Netty and `com.ongres.scram`.

## The port begins and ends every transaction
The prototype sent its own `BEGIN`, passed the client's on, and swallowed the warning. But the server still logs that warning, once for each transaction. Now `BEGIN` is answered at once and
goes to the server with the block's first statement, as pgjdbc and psycopg do anyway. That saves TPC-B one of seven round trips, which about pays for the gate. A session that is idle after `BEGIN` holds up no handoff.
The price is that the port answers Parse, Bind and Describe of such statements itself, in their turn among the server's replies.

| Latency, one client | Direct | PgBouncer | Port | Port over PgBouncer |
|---|---|---|---|---|
| Prototype, TPC-B, one core each, no triggers | 288 µs | 450 | 528 | 1.17 |
| Prototype, prepared select | 31 | 53 | 69 | 1.30 |
| `bin/bench port`, TPC-B, on a busy machine | 1,088 | 1,847 | 1,877 | 0.96, the median of its turns; the worst was 1.31 |
| The same, select | 97 | 209 | 227 | |

Three runs on a quiet machine gave 0.96, 1.02 and 1.06 for TPC-B. Deferring `BEGIN` and keeping the port's own statements prepared came together, so neither was measured alone.
An autocommit statement's `COMMIT` goes in its packet, unless it may write in a move. A select after cutover takes two round trips and a vouch: 910 µs, against 294 before it.

## What a handoff carries
| | First idea | What we do, and why |
|---|---|---|
| Prepared statements | Prepare all on the next server | Each is prepared when it is next used. A driver keeps 256, and each needs a Sync of its own, since a failure skips the rest. |
| SQL's `PREPARE` | Run the text in `pg_prepared_statements` again | That is the whole string that it came in, so an `INSERT` beside it would run twice. The lexer cuts it out. |
| Custom settings | Read `pg_settings` | It omits them. Their names come from the SQL, from Bind's parameters, and from the bodies of functions that the session may have run. A computed name ends the session. |
| When to read | At the handoff | The server may be dead by then. So also after each change, ten times a second at most: a read took 2.4 ms. |
| A lost server | Connect again in silence | `pg_terminate_backend` and a fast shutdown give the same error, and the query that a DBA had just killed would run again. The server's start time tells them apart. |

## The stall at a handoff
The first build held a session for up to 148, 635 and 690 ms in three quiet runs of ten handoffs, against a target of 100. The prototype's slowest took 80 to 110 ms, and 230 at most.
A trace under heavy load showed four steps in a row after the store had closed: a login, `enter` on a cold backend, two reads of the session's state, and a first write that compiles every trigger.

- The check before a cutover already tries each role's login. Now every session of that role then connects, and the connection that it leaves stays for the rollback.
- Connecting at `start` would be simpler, but a new store with few connections would have none left for the copy.
- The state is read in one packet, as soon as a store is found closed.

In traces at a load of 160 to 175, where plain transactions took 40 ms and more, a handoff went from 290 to 380 ms between the gate and the first commits to 120 to 180. The rates differed, at 400 and 100 a second, so that is
only a hint. Three quiet runs afterwards gave 111, 176 and 492 ms, so the target is still missed, and the worst run is not explained. The first write on a new backend is still cold, and a mirror takes no write that could warm it.

The benchmark had taken the longest wait of its whole run. That includes pgbench's own start, when its one thread prepares each client's statement in turn: 163 ms in one trace, before any handoff.
It now gives that apart, and each handoff's longest wait. The servers' logs then showed that after a cutover every session entered the new store twice, because the router
asked for the pass only once it knew the epochs. It now knows a pass by its digest, and asks while the stores are closed.

| One run of each on the quiet machine | Each handoff's longest wait, ms | Median write, ms |
|---|---|---|
| Before | 546, 212, 130, 114, 111, 116, 107, 106, 94, 247 | 14.4 |
| With the pass at hand | 126, 125, 91, 103, 75, 91, 76, 93, 94, 98 | 10.5 |

Rollbacks and the median gained too, which the change cannot cause, so much of that is the host. In another run it was so busy that the fixed rate was past its capacity, and waits grew to 9.7 s.
**The target is still missed.** What is left is a chain of cold calls. These are from four handoffs on that machine, with statements logged:

| Step | ms |
|---|---|
| The close, which waits for open transactions | 4 to 24 |
| At a cutover, the old store's fingerprint | 24 to 34 |
| The open | 3 to 18 |
| From there until the first session enters | 10 to 29 |
| `enter` | 5 to 20 |
| The first `UPDATE` | 3 to 31 |
| The first landing | 12 to 36 |

Not built: reading the fingerprint beside the drain, and turning the gate by renaming its view wherever no dump holds it, which would reset no plan. Reading the fingerprint before the close would be
wrong, since the close may wait for a transaction that alters a table.

## Memory
Messages over 16 KiB stream, but for SQL text, which the lexer needs whole. Each side stops being read at 32 KiB. A transaction is kept for sending again up to 256 KiB, and past that the port first waits for the gate's answer.
Eighty idle sessions with a prepared statement each took 10 kB of heap apiece, and count 12 KiB. The 12 KiB for TLS is the figure of the routers' HTTP connections, and was not measured again.

## What went wrong
A seeded test sends random requests to the port and to a plain server, with handoffs between them, and compares every reply. It found that `BEGIN` was prepared and bound in a failed block. Real drivers and reading found the rest:

| Fault | Cause |
|---|---|
| After the first gate had gone, every request waited 15 s | An error skips the Close behind it, so the port's portal stayed, and its next Bind failed. It now closes before it binds. |
| psycopg got a row with no description | Descriptions that had been taken back were counted as sent, and left out the second time. |
| `SET app.größe` ended the session | Text on the wire is held as Latin-1, and Java's lower case changed a byte of the UTF-8. |
| `EXECUTE format('SET app.%I ...')` was lost in silence | Only `set_config` was checked for computed names. |
| A refused landing could show rows with no vouch | We took a "no" for the old store's word. It may be the router's own, when no agent was reached. |
| A `SET LOCAL` at the head of a pipeline would not have applied | It ran in no block, so that it warned as on a server. That is now only for a lone simple query. |
