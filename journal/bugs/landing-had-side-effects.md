# Carrying a write to the other store deleted other rows, or never ended
Status: fixed. Row: L9. Checks: `move-key-change-cascade` `dba-move-key-change-cascades` `dba-move-undone-delete-cascades` `move-readmit-cascade`
`move-cascade-in-record` `move-self-cascade` `dba-move-self-reference-wedges` `move-trigger-error` `dba-move-trigger-error-wedges`
`dba-move-identity-undone-for-ever` `core-two-moves-cascade-wedges`

## Who found it
Independent testers (models): those of moves, of a DBA's work and of the core.

## How it showed
- After cutover, `UPDATE employee SET login = ...` was acknowledged, and that employee's payslips, in a table that stays, were gone.
- A restored old store replayed a delete, which cascaded into rows that had been pointed elsewhere before it.
- A delete that the old store rejected was undone, but the rows that it had cascaded into in the new store were not.
- A trigger that raised 42501, a foreign key with an action inside the dataset, or a new value of a `GENERATED ALWAYS` column stopped the link. Reads of
  that record got 503, wrapped SQL got 40001, and `rollback` did not end.

## Cause
The mirror stores a record with plain statements, and took them to have no effect but on that record. Only five classes of error counted as a refusal,
and any other was tried again for ever. Among them was our own fence: a key's action fired our trigger, which found the store to be a mirror. A record
has no memory of its key, so a changed key lands as a delete and an insert. And an undoing was never read back, so an identity column that no
UPDATE can set stayed different, and was refused and undone without end.

## Fix
All storing goes through `put`: landings, undoings, repairs and the removal of a misfit's rows.
- It reads back, and replaces the rows if an identity column differs.
- It names its keys in a setting. Our trigger passes over those, and refuses any other record.
- It watches each foreign key from another table, by the server's counts of rows written in this transaction, which need no rights on that table.
  A delete action stands only in the old store, outside a readmit, and in a step that changed no row's key. The new store says which did (move_steps.sql).
  Where it cannot, the action stands if nothing was inserted into the key's parent. A changed key is also refused where a trigger stays, which would take it for a delete.
- `reason_to_refuse` takes any error that the user's function raised itself, and any lasting one from within it, and keeps the message out of the reason. The copy asks it too.
- A misfit whose rows another table needs keeps them. Its record is in the overflow table either way.
- The new store refuses, before the commit, a transaction that changes both sides of a key from a table of its own. An undoing could not take that back,
  or, for an inserted parent that has gained children, could not run at all.

That left deleting a manager refused, since the new store lacks a key between records until contract, and only the old one ran its action. The new store now
has a trigger for each such key (move_actions.sql), made from the move's design, so a running move gets it with its next functions.

## Test
`LandingEffectsTest`. Without the fix 16 of its first 17 cases failed. The other holds that an ordinary delete still cascades. Five later cases failed on the first form of
the fix, which had no steps and no actions.

## Cost
A catalog query for each parcel, and for each transaction in the new store. Not measured. The refusals are in docs/moves.md. A restore across a cascading delete
now waits for an operator, where it used to go on unaided. With `track_counts` off, every table is taken to have been written, so a dataset with such a key
has most writes refused. A key into a partitioned table, or between new shards, still has its action refused: a row that changes partitions would fire our delete trigger.

## What failed on the way
No readmit could cascade at first, so a delete in flight when both servers crashed stopped the link (`move-crash-in-cascading-delete-stops-link`, by the tester named next). One that
is still in the outbox of a restarted new store now lands as it would have. If the old disk was restored at that very moment too, it cascades into that disk's rows.

A changed key was first refused if any table of the dataset had a trigger that stays. An independent tester (a model) showed that this refused renumbering a child row under an
audited root (`move-renumbered-line-refused`). Now only deletes from a table with such a trigger count.

The first form guessed at a changed key: a delete and an insert in one unit. That refused a plain `DELETE` followed by an `INSERT`, and, by reading, let
`DELETE ... id = 2; UPDATE ... SET id = 2 WHERE id = 1` cascade from 1, since nothing is inserted in its sum.

Refusing the move at `start`, when another dataset's key cascades into it, was the plan for `core-two-moves-cascade-wedges`. That check starts just such a move in
its set-up, and the move is valid, so the other dataset's fence became one more reason to refuse a single write.
Whatever a trigger raised was at first the record's fault, a full disk and a deadlock too. A passing failure then made misfits, or undid valid writes. `StoreOutageIT`, `SuspensionIT` and
`RacesTest` showed that, unchanged. Classes 40 and 53 are now tried again, whoever raises them.
