# Beside replication and backups

## A cancelled wait for a standby
The server sends a warning with no code of its own, and the commit is visible at once. We know it by its routine, `SyncRepWaitForLSN`,
since its words may be translated.

Answering 504 was not enough. A courier repeats its landing, finds the versions there, writes nothing, and so waits for no standby. A repeated
DELETE gets 404 the same way. Both now lock a row, which is logged, so that their commits wait in any agent. The agent that saw
the warning also makes a commit that waits before its next call. Holding up every read for that was rejected: reads go on today while a
standby is away, so only those of the written records wait. `pg_stat_replication` would tell any agent, but needs a right that we lack.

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
