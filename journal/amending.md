# Carrying an ALTER TABLE through a migration, and upgrading its functions

## The problem
A migration's functions were generated once. An altered table was noticed, but the only ways on were to undo the change or to start
again, and a new release's fixes never reached a migration that was running.

## The decision
Both are one step, `Regeneration`: make the functions again, and swap them in under the writers' lock. A comment on their schema says which
release and which amendment they are of, so the record comes and goes with them, a restored disk shows that it is behind, and a look can read it
on a shard whose functions are the first release's.

An amendment takes no epoch. The first sketch gave it one, like every other step. But a shard finishes its epochs in order, so an amendment
that failed would have stood in front of a rollback. It rides on the verify round instead, and runs in the loop that copies and verifies.

## Values written before the amendment
Between the `ALTER` and the swap, the pinned functions ignore the new column, so its values are in one layout. These options were weighed on
paper; only the last was built, and none was timed.

| Option | Why not |
|---|---|
| Swap, then let a repair round mend the records | Until the round reaches a record, a write through the other layout overwrites the value with the default, and a rollback serves the default. |
| Fill the column in chunks with a second set of functions, then swap | It has no long lock. But when the value goes back into a JSON column, the live functions read the record back differently, and fail its next write. |
| Under the lock, carry each record with a value | Chosen. In a move, carrying is an outbox entry, which no handoff can overtake. |

A store that is not the authority cannot post. Refusing there would deadlock with a handoff that is waiting for the same amendment, so it
saves those rows and lets verification report them.

## The scan under the lock
At first the records with values were looked for under the lock, so even an empty column held writers up for a scan of its table. Now a trigger on our own
table of versions notes each record that is written, the scan runs with no lock, and the swap looks only at the records found or noted.

One writer updated single rows of a table of 10 million narrow, cached rows, while a replacement of that table was amended. Its longest wait, on a busy machine, one run after the other:

| Added column | Scan under the lock | Scan before it |
|---|---|---|
| Empty, three times | 698, 534 and 496 ms | 18, 55 and 20 ms |
| With 10,000 values, once | 981 ms | 507 ms |

So the wait no longer grew with the table, but it still grew with the values, by about 50 ms a thousand. Two other ways to find them were weighed on paper. A partial index
cannot be built concurrently on a partitioned table, and would itself count as an alteration. A trigger on the user's table could be dropped only by locking its readers out.

## Carrying after the lock
The first option failed because something could overwrite a value before it was carried. Those things are few, so each is now dealt with, the keys that
are left stay in a table, and the lock covers only the records written since the scan. The wait was not timed again.

| What could miss a value | Now |
|---|---|
| A routed write, or SQL on the old tables | It starts from the old layout, so it carries the value itself. |
| A routed read after cutover | It reads the old layout until all are carried. |
| SQL on the new tables | It gets `40001` for a record that is left. Its trigger runs after the write, too late to carry first. |
| A handoff in a move | Closing the authority posts what is left. |
| A landing on a mirror's own value | It saves the rows first. |

Values in a new table of one database are still carried under the lock. The old tables' writers would be the ones to get `40001`, and nobody may change those.

## Two stores, two shapes
A record travels as text, by position. A column more fails the cast, but a field more inside a child's JSON does not, and would have become
a misfit or an undone write. So a parcel names its amendment after its stamps, and a store takes only its own. This is one more reason for a
landing to be refused, which the model already allows at any time, so the model is unchanged.

## What went wrong
- The first run on a fleet ended in `verdict_void` every time. The worker began the new round from a look that it had made under the
  orders before, which could not know of the amendment; the swap then changed the triggers under the round. It now waits for a look of that round.
- Renames are refused. A move's design holds SQL, to be run at contract or at removal, that names columns, and clients know the record's fields by name.
- After cutover, one value that did not fit the new layout failed its chunk, which was tried for ever and held back every later value and amendment.
  Halving now finds it, and it is listed as a misfit, which already has a place in `status` and in the gates. Unlike other misfits it keeps its new rows,
  since SQL may be reading them, and it stays owed. For the same reason the ordinary retry of misfits, which deletes those rows first, leaves it alone.
- Between the end of a readmit and its opening, the authority's fences look like a mirror's, so its values were saved and struck off instead of sent.
  Posting them as the readmit begins, as a handoff does, would give new versions to a restored disk's stale records. So the carrying asks the orders.

## Why `next` does not say `amend`
It did for every `schema_changed`, also for a rename, and after contract. `status` checked its advice by parsing its own text, for six of its commands. Now each is a
`Command` from the start, and is shown only if the rules accept it in a dry run. For `amend` they answer with a question for the stores, whose rehearsal locks tables,
so `status` must not put it. Guessing from one shard's facts was the other way: it would be a second copy of the refusals, and blind to other shards and to the mapping.
The blocker still names `amend`, beside undoing the change.
