# Building a split's indexes after its copy

## The problem
Within one store the plan's SQL makes every index on the empty table, and the copy fills them row by row. With two further indexes, on a text of
twelve values and on a random `numeric`, that was three quarters of the copy's work. One session, 2.1 million rows in chunks of 150 records, on a shared machine:

| | Seconds | WAL, MB |
|---|---|---|
| The table and its primary key | 4.6 | 508 |
| With both indexes filled too | 18.1 | 804 |
| The first, and then `CREATE INDEX CONCURRENTLY` for each | 4.6 + 2.0 + 1.7 | 564 |

So the indexes cost 3.8 s for 13.5, and a fifth of the WAL.

## What makes it hard
An index can refuse a row: a B-tree's entry may have 2,704 bytes, and an expression may fail. While the index is there, such a record becomes a misfit and `status`
names it. If it is built later, the build fails, and names a place in the heap.

| Option | |
|---|---|
| Store the definitions, as we do the foreign keys. After a failed build, find the rows and make their records misfits. | A foreign key can be added `NOT VALID`, and then keeps new rows out. An index has no such state: a live write or a misfit's retry could bring a row back before each next try. An amendment would also have to keep the stored text up to date. Not built. |
| The same, and after a failed build copy again with the indexes | Every version row has the copy's mark, so all must be reset. Not built. |
| Leave the index in the catalog, but not ready | Only a superuser or a failed concurrent build can do that, and `pg_dump` leaves such an index out. Not built. |
| **Replace it by a partial index of only the rows that may be too large** | The same error comes at the same moment as before, and the build cannot fail for a row. It only works where we can tell which rows those are. Built. |

The placeholder has the index's name, and a constant in its predicate marks it. So there is no list and no new format: a dump, a restore, a rename and an amendment's
`DROP INDEX` all do the right thing by themselves. The real index is built under a name that is a hash of the placeholder's definition, and the two swap names in one transaction.
Whatever has such a name and no placeholder is dropped, which is all the recovery there is.

## What is still filled by the copy
| | Why |
|---|---|
| Unique indexes, the primary key too | A mirrored write needs the key, and the others name misfits. [Staging](staged-copy.md) built the key afterwards, and was no faster. So **the example's own plan gains nothing here.** |
| Those that start with a column of the record's key or of a foreign key, and those in the plan of `record` for one key | Each write would scan the table. |
| Expressions, GIN, GiST and extensions' methods | We cannot tell which rows they refuse. GIN and HNSW would gain most. Those that learn from rows are still [built again](bugs/an-index-learnt-from-no-rows.md). |
| Partitioned and partial ones, and those with a comment or a tablespace | Not worth their code yet. |
| All, on a shard of under 5,000 records | A concurrent build waits for every older snapshot, and there is nothing to gain. |

## Result
`split --schema wide --records 350000`, one traced run each on 32 cores. **The host was swamped in both:** the cores waited 382 and 281 s for it, and neither run held its p99.

| For each shard | Before | After |
|---|---|---|
| Seconds in the copy's chunks | 27 to 37 | 12.4 to 12.9 |
| Seconds building the two indexes | | 2.0 to 2.1 |
| The copy and the build end, after `start` | 32.1 to 35.4 s | 20.6 to 24.9 |
| Verified | 36.2 s | 40.0. Three shards had ended by 26.8; the fourth took 19 s over the last fifth of its verification, whose chunks took no longer than the others'. Most likely it was waiting for the throttle. |

With the limit of 5,000 taken out, 270 store tests of amendments, swaps and rollbacks passed with every such index held back.

## Costs
- A backup that began before the build delays `verified` until it ends. At first `status` did not name it, and `rollback --all` waited for our own build, and so for the backup. A test by hand found both. Now the cutover's gate names what a build has waited 2 s for, and a removal cancels the build.
- A build is not paced. A pause takes effect between two indexes.
- PostgreSQL builds a partial index again when its column's type changes. So an `amend` that widens an indexed `varchar` during the copy scans the new table under its lock.
