# One relation for all that a verdict rests on

## The problem
During a move we added an enum value, set a default, replaced a trigger's function and revoked a right. Contract undid all four, and `status`
said verified throughout. The new store's definitions had been read once, at `start`. Three separate digests watched columns, added rules and our own triggers, and nothing else.

## The decision
One query, `read_facts`, lists everything that the tables and mappings reach: by `pg_depend`, and word by word through function bodies, which the
server does not track. A fact can have two things.

| | Is | A difference |
|---|---|---|
| A definition | Text that reads the same on any server, with the statement that makes it | Is compared with the agreed one. Only `amend` or undoing settles it, so `verify` cannot hide it. |
| A mark | A row version or a file number | Changes the fingerprint, which `verify` renews. |

One digest of both was the first sketch. It fails twice: a `verify` would have taken in a revoked right, and a comment would have cost a pass over the table.

Each shard compares with its own past, not with the other store. Comparing the stores directly was weighed on paper: they differ by design
(guards, sequences, indexes that come late, roles that one lacks, the printing of two releases), and it cannot tell which side changed.
The price is that a change made by hand on every shard still needs an `amend`, which also puts it in the log for a restored or recopied store.

The run of a server is not a mark, though it was first meant to be. Within a database the verdict is restored together with both layouts. In a move a fence is valid for one run only, and
the readmit voids the verdict if it finds a loss; an older disk also shows by its marks. What a promotion can change unseen is the release and the collation library, and those are marks.

## Runs, publications and subscriptions
We went through the sequences by which these could leave a wrong verdict or close the way back. `LastingVerdictTest` and `SubscriptionTest` have those that we ran.

| Sequence | Outcome | Now |
|---|---|---|
| A split's table is set `UNLOGGED`, verified, and emptied by a crash | **The verdict stood**, for either layout. Recovery keeps the file's number. | The run is a mark of each unlogged table. |
| A publication with a slot comes after contract's gate | **Its table was dropped**, and the subscriber was not told. | Contract asks again, before its lock and under it, for subscriptions too. |
| A crash, with logged tables | Both layouts and the verdict are in one log. | Nothing. Voiding would cost a pass over the table for each restart. |
| A lagging standby is promoted | For the same reason it has no verdict, or one that is true of its own records. The test restores a copy of the database. | Nothing |
| A publication is added or altered, on either layout | It changes no row, and the mirror and the rollback go on. | Nothing |
| A subscription comes and goes | Its writes are captured like any other. | Nothing |

Neither is a mark, because `verify` would clear it and the subscriber would still lose its table. Not run: a publication whose row filter or column list does not
fit the replica identity makes the server refuse every `UPDATE` of that table, the mirror's too, until it is mended. No verdict could prevent that.

## What a look costs
Reading the facts prints definitions, which is slow and takes locks. So a look hashes the versions of the catalog rows that the last reading came from, and reads again only if that moved.
Medians of 31 calls, three rounds, in ms, on PostgreSQL 15 and a shared, busy machine. The table has 20 columns, an index and a trigger.

| | One table | 200 partitions |
|---|---|---|
| The earlier shape and fingerprint | 0.9 to 2.4 | 5.0 to 10 |
| Reading the facts, as every look would without the hash | 8.8 to 12 | 74 to 86 |
| A look with a verdict, asking each catalog for every object | 0.7 to 1.6 | 38 to 41 |
| The same, asking each only for those it could hold (chosen) | 0.8 to 1.5 | 11 to 21 |
| A look with no migration: earlier; now | 0.4 to 1.5; 0.8 to 1.7 | 0.2 to 0.4; 12 to 16 |

The last figure is a real cost for heavily partitioned tables. Nothing was added to a write.

## What went wrong
- Contract checked the verdict under its lock with the next generation of functions, which know only one layout. It now notes the hash before the lock, and requires it unchanged under it.
- The design's statements for the end of a move made every trigger again as planned, and put back dropped constraints. They are now filtered, and the guards come off the triggers as they are.
- A write with a new enum value could not even be parsed by the other store, so one record stopped the whole link. It is now that record's misfit.
- Taking an index that the new store added for itself as agreed made dropping it a change. Only what the move builds is agreed.

## Mappings that read more than their record
Following a lookup table would mean a trigger on it and a rewrite of every record that it touches. `plan` refuses instead, from the same closure, which ignores what a function claims
about its volatility. Reading words errs towards refusing: a variable that has a table's name and follows `FROM` or a comma is taken for the table.
