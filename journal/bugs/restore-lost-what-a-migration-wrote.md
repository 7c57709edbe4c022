# A restore before `amend` lost what a migration had written
Status: fixed. Found by an independent tester (a model), in `rec-restore-cascades-away-new-tables-rows`, `rec-restore-reverts-added-columns` and `rec-restore-repeats-new-tables-ids`.

## How it showed
A migration ran through the port during a group's move, and the old store was restored before `amend`.

- A new table's acknowledged rows were gone, if their parent had been deleted and made again under its unique code.
- An added column had its earlier values, if it referred to a new table, was unique and had been traded, or was in a table with no key.
- A new sequence gave its numbers again.

The README also admitted that rows which refer between a new table and a member could keep the store closed.

## Cause
A readmit brings back three things, each by itself: records, the values of added columns, and new tables' rows. A rule that the migration had made judged each without the others.
A refused value was only saved in `repairs`, and a record that was held back lost its values altogether. A sequence was only raised to the highest value left in the column that owns it.

## Fix
- The transaction that fills new tables drops their foreign keys, and adds them again before it commits (`lift_newcomer_keys`). The records that were held back are stored inside it.
- A held-back record keeps its added values. Refused values are tried again together as the readmit ends, by way of spare values (`put_due_added`).
- Equal rows can stand for each other, so each takes the values of any one of them.
- A commit that has drawn from a new sequence keeps the next multiple of 1,000 steps as a row among the new tables' rows. A refill goes on from there.

## Test
Four cases of `NewcomerTablesTest`, which all failed without the fix.

The same tester found that a parent with no key lost its children, which had the same cause, and that a row which was made again kept its earlier identity. Such a row now counts as another. `aParentMayHaveNoKeyOrAnIdentityOutsideIt` has both.

## Cost
Such a readmit waits for direct readers of the tables on both sides of a lifted key, and reads the referring table once. A key that is added again acts after a table's older ones.
A commit that draws from a new sequence makes one more look-up, and any commit in a group's old store looks at each sequence that it has locked. Neither was timed.

## What failed on the way
Filling the tables twice would undo a cascade among new tables, but not one into a member. Keeping a sequence's last value in one row would make its writers wait for each other, or fail at REPEATABLE READ. Neither was built.

At first a sequence was raised only if its bound had come back. Another tester (a model) took the backup after the first draw, so the disk had the bound already, and ids repeated (`brk-restore-repeats-numbers-within-a-stride`).
Any restart of the old server now raises it, which before `amend` leaves a gap of up to 1,000 steps.
