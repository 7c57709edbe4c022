# Telling what a transaction has changed in the catalogs

After cutover a seal lands only records, so the port must refuse [whatever else a rollback would lose](bugs/commit-with-one-copy-after-cutover.md). The options were weighed by reading, and none was timed.

| Option | |
|---|---|
| An event trigger | It needs a superuser, and misses roles and databases. |
| Compare the definitions | That was the bug: a change can net to nothing, and most catalogs have no facts. |
| Refuse each write of any catalog | Temporary tables, `TRUNCATE` and `REFRESH` write them too, and a deleted row does not say whether it was temporary. |
| **Refuse each write of a catalog that has no facts, and look closer at the rest** | Chosen. A catalog of a later PostgreSQL is refused until someone describes it. |

The closer look compares the definitions with the last look's. It then asks whether this transaction wrote the catalog rows of our triggers, of a partition's place, or of a column.

The server's counts of written rows say which catalogs to read, so a plain write reads none. Those counts run on from earlier transactions until they are flushed, so each of the port's
transactions in the new store now ends with a flush. They also count what a savepoint has undone. So a `DROP SCHEMA` that was rolled back to a savepoint is refused needlessly.
