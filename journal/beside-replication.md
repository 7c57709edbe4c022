# Beside replication and backups

## A cancelled wait for a standby
The server sends a warning with no code of its own, and the commit is visible at once. We know it by its routine, `SyncRepWaitForLSN`,
since its words may be translated.

Answering 504 was not enough. A courier repeats its landing, finds the versions there, writes nothing, and so waits for no standby. A repeated
DELETE gets 404 the same way. Both now lock a row, which is logged, so that their commits wait in any agent. The agent that saw
the warning also makes a commit that waits before its next call. Holding up every read for that was rejected: reads go on today while a
standby is away, so only those of the written records wait. `pg_stat_replication` would tell any agent, but needs a right that we lack.

Other agents still showed the write, as `CancelledCommitTest` did with a second driver.

| Option | Verdict |
|---|---|
| Mark each write as unconfirmed, and clear the mark after its commit | The only exact one, and a second commit for every write. Weighed on paper. |
| Follow each read with a commit that waits | Every read pays a round trip to the standby, and stops while that is away. Weighed on paper. |
| Take back the shard's admission, as a crash does | Free for reads, which check that anyway. But it stops reads of every record, and in a move plain SQL. Weighed on paper. |
| **The session that hears the warning leaves a note in the shard** | Chosen. It is there before the writer gets its 504. It leaves one round trip open, and cannot speak for plain SQL or a dead agent. |

The likeliest cancel comes after the agent has given up, and nobody hears its warning. So any write of unknown outcome leaves a note, which counts only once the record's
version row is from a transaction as late as those that were running. Until then reads get the record as it was.

A write that succeeds does nothing more. A call of reads tests one setting, in 0.24, 0.24 and 0.25 µs. Where there are synchronous standbys it also looks into the empty
table, in 3.5, 3.6 and 3.7 µs. A call that reads one record took 72 to 73 µs with no standbys. Each is the mean of 20,000 in a loop on the server, on four cores of a shared machine.

## Writes that fire no statement trigger
| Option | Outcome |
|---|---|
| Refuse a subscription at each gate | One can come and go between two looks, and an index has no gate. |
| An `ENABLE REPLICA` row trigger | Misses writes through a parent, and every check that our triggers are on would need a second rule. |
| **An `ENABLE ALWAYS` row trigger, when there is no query or the table has a parent** | Covers both. |

Microseconds for a one-row update in a PL/pgSQL loop, three runs of 10,000, on a shared machine at a load average of 40: no row trigger 12, 17, 17;
`ENABLE REPLICA` 16, 17, 16; the chosen condition, without its last term, 24, 25, 17.

## Publications
A publication of all tables leaves out only unlogged ones, and ours must survive a crash. So a subscriber cannot be kept going, and we
refuse. Refusing every such publication would turn away databases where nothing reads it, so we refuse only if there is a `pgoutput` slot.

Replica identities are mended at each look, and not by a format upgrade. That also covers a new layout's table, which should change
only if it is published.

## Backups
Giving our objects to the tables' owner would change whom our triggers run as. Default privileges in our schemas would put
`ALTER DEFAULT PRIVILEGES FOR ROLE` in the dump, which the owner could not restore. So we grant. A reader can then name our trigger
functions, which run as our role, so those are no longer executable by everyone.
