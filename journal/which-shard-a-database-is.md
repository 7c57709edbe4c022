# Which shard a database is

**The problem.** Shards of one dataset have the same schemas, and usually the same epochs. So the fence could not tell that a URL led to
the neighbour's database. `readdress` compares URLs as text, and a name server, a pooler or the order of a wrapper's pools is beyond it
altogether. Before the change, `WrongShardIT` inserted a record on the wrong shard through a wrapper with swapped pools, with no error.
During a move the fences did refuse it, but as `SB421`, which names the wrong cause.

| Option | Why not, or why |
|---|---|
| Have `readdress` try the URL | It covers one command. An address that moves needs no command. |
| Check each key's placement in the write | A list has no key, and the copy, the couriers and the looks would each need their own. |
| Record the server's identity in the log | A failover or a restore changes it, and copies of one `initdb` share it. |
| A column in `state` | It raises the format of our tables, at which the agents that are not yet upgraded stop. |
| **A function in the state schema that knows the shard's name** | It travels with dumps and standbys, outlasts the generated functions, and earlier agents ignore it. |

An agent asks once for each connection and dataset, so a write costs one more lookup in a map. A pooler can change servers under a connection, so there
the call joins the statement that already opens each transaction. A failure counts as an unreachable shard, which gives the 503, a new
store's suspension and the right to `readdress` with no further rule. A detached store may be given its servers in another order, so the
mark of an abandoned move's leftovers does not count. No test covers that exception.

**Cost.** In a PL/pgSQL loop on PostgreSQL 15, five runs on a shared and busy machine, the check took 0.6 to 1.4 µs. The wrapper's
whole `begin`, with it, took 29 to 46 µs. It adds no round trip to a write.

**Left open.** A database of an earlier release is marked by whoever reaches it first. A clone of the same shard has the same mark.
