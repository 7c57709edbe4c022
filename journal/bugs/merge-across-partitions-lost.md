# A MERGE that moved a row to another partition went unseen
Status: fixed. Checks: `server-merge-across-partitions-lost` `server-merge-across-partitions-not-searched`

## How it showed
The write was acknowledged, got no version, reached neither the other layout nor an index, and was reverted by a rollback.

## Cause
The server moves a row by a delete and an insert. After `UPDATE` the transition tables show it as updated. After `MERGE` they show it as deleted and inserted, and the statement triggers
for those fire only if the `MERGE` has such actions too. Releases 15 and 18 agree.

## Options
| Option | Verdict |
|---|---|
| Capture every insert and delete of a partitioned table by row | No state, but each load and purge would be mirrored row by row. |
| Look for `MERGE` in `current_query()` | It misses functions and prepared statements. |
| A `BEFORE UPDATE` row trigger on the partition key | A later trigger of the user's may change the key again, and each update would lock its row twice. |
| Skip a row only if a statement trigger of its kind has begun | An `INSERT` that calls a function which runs the `MERGE` looks the same. |
| Keep the state in a sequence's `currval`, which no role can set | It does not roll back, so a failed update would make later deletes look like changes of key. |
| Capture deleted rows while an update is under way, and inserted ones once a row has left | Taken (`moved_rows.sql`). |

Such a row also counts as a change of key, so the guards against cascades in the other layout hold.

## What failed on the way
At first every `UPDATE` had its moved rows captured twice. `StatementSizeTest` counts versions with counter 1 and found 1 of 600, which looked like lost deletes. Nothing was lost: such a record had counter 2.
The client's text cannot find every `MERGE`, but with the call stack it can rule one out. So a statement that no function runs, and whose text has neither `merge` nor `execute`, is left to the statement triggers.
`MovedRowsTest` hides a `MERGE` in a function and in a prepared statement.

## Cost
An upsert deletes nothing, so it pays one look at a setting for each row. An `UPDATE` that moves rows has them captured twice, once row by row, if a function runs it or its text has
`merge` or `execute`. Neither was measured.

## A writer can change the setting
A role that cleared it in the middle of its own `MERGE` hid the row. Now a statement that may be a `MERGE` fails with `55000` if its entry is gone at its end, or says that it is a plain `UPDATE`
(`MovedRowsTest.aStatementThatSpoilsOurSettingFails`). A writer that cleared the setting and also put it back within the statement still hid its row (`merge-forges-our-setting`).

| Against that | Verdict |
|---|---|
| A `BEFORE UPDATE` row trigger whose condition notes the row, so that no code of the writer's runs before the move | Tried by hand. Such a trigger has the server lock each row by the columns that are named, not those that change. So an update that names its key, as most ORMs' do, then waits for foreign keys' checks, and two ordinary writers can deadlock. |
| A sequence's `currval`, or a count of scans | Neither rolls back, so a failed update reads as a forgery. `DISCARD SEQUENCES` also clears the first. |
| A table that only we may write | Every inserted or deleted row would read it, which makes SERIALIZABLE writers conflict. |
| A signed entry | It can be put back as it was. |
| An advisory lock of the transaction, which a writer can take and never release | We cannot release it either, and only `pg_locks` shows it, at about 400 µs. Not built. |
| Queue a row trigger as a witness, which fails the statement if the entry has come back | A trigger on the writer's own temporary table, set off by a `WITH`, can put it back after the witness has fired. Not built. |
| Capture by row all that a possible `MERGE` inserts or deletes | It needs no state, but each honest bulk upsert would pay for the forger. |
| Capture by row what a possible `MERGE` deletes, and the one row that arrives next | Taken. |

The first four all looked for state that outlasts the writer's code. None has to: the server runs no expression of the writer's between the delete and the insert of a move.
So the delete decides from the text and the call stack alone, and its note only has to last until the insert. A needless note has one row captured twice.

A real `DELETE` now pays for a row trigger if its text has the word `merge` or `execute`, or a function in SQL runs it. That was not measured.
`MovedRowsTest.aWriterThatClearsOurSettingAndPutsItBackHidesNothing` failed in all four of its forms before.

At first a forged move was mirrored as the delete and the insert that the server made of it, since an honest `DELETE` and `INSERT` seemed to look the same and must not be refused.
In a split that set off an `ON DELETE CASCADE` of a key to the old table, and lost the referring row. But the two do differ: the forger has to put the entry back before its statement ends.
So a stray that arrived counted as a change of key if the entry was there when its trigger fired, and a statement that may update first forgets an earlier one's stray.
`HiddenMoveTest.inASplit` failed without that. Its twin for a move passed already.

A writer could still put the entry back later than that, from a trigger on its own temporary table. `HiddenMoveTest` does so, and lost the referring row.

| Against that | Verdict |
|---|---|
| The stray's trigger marks a sequence, which the statement's last trigger reads | Exact, but it needs a sequence for each table and a bit for each depth. Not built. |
| The same in a table | Each honest stray would leave a row to collect. Not built. |
| Judge by the writer's right to delete | A role that has it would still lose a row by an update. |
| Any stray that arrives in the statement in which one left is a change of key | Taken. Nothing is read when the trigger fires, so nothing can be forged. |

The price: one statement that deletes and then inserts, and that may be a `MERGE`, now counts as changing a key even with no `UPDATE` action, as it already did with one.
So it is refused where a change of key would be: on a partitioned table whose twin in the other layout has such a key or a delete trigger.

## Test
`WriteFormsTest` draws 25 forms of write, bare or inside a trigger, a block or another statement, on a plain, a partitioned and a twice partitioned table. It runs them with one layout and on
both sides of the cutover of a split and a move, against a twin, and checks the rows and the versions. It found no other form that is missed.
