# A write could not be undone, because a later one had taken its unique value
Status: partly fixed: `move-freed-value-taken-above-read-committed` still fails, as Cost says. Row: none, found in this round. Checks: `core-undo-meets-other-link`

## Who found it
An independent tester (a model) of the core. The case within one link came from reading the fix for L10.

## How it showed
Two shards were merged into one, and cut over. A delete was on its way to an old shard that would reject it. Meanwhile a record of the other old shard took the deleted record's
address, and was acknowledged. The undoing then failed with 23505 for ever, the link took no write, and `rollback` did not end.

Within one link, the same happened if the first write filled a parcel by itself. It was sent again and again, and the later one never got its turn to be refused.

## Cause
A unique rule of the new shard spans its links, and each link is judged by an old shard that knows only its own records.

## Fix
On a new shard with several links, a row trigger keeps each row as it was before a write, for as long as its record has an entry (move_freed.sql). A write that would clash with
such a row of another link, under any unique or exclusion rule, fails with 40001, and the agent tries a routed one again. Within a link, once an undoing has failed, a backlog's
transactions are taken in random order, so the one in the way is refused too.

## Test
`MergingMoveTest.aValueThatOneLinkHasGivenUp...` and `WholeTransactionTest.soIsOneWhoseUniqueValueALaterTransactionHasTaken`. Both fail without their fix.

## Cost
From cutover until contract of a move that merges shards: a catalog query for each written row, and, where a unique rule lacks the placement column, a copy of the row and a
comparison. Not measured. A wrapped transaction above READ COMMITTED does not see what was given up after its snapshot, and a deferred rule is checked after our trigger, so both
can still slip through. `rollback --detach` then ends the move, with every acknowledged write.

## What failed on the way
Having each write wait for the other links' entries needs no values, but one old shard's outage would then stop them all.

For a writer above READ COMMITTED no small cure was found, and none was built. A row that each freeing write updates would fail such a writer in time, but makes all of a link's writes
queue on it. Refusing every such write that takes a unique value would stop ordinary inserts from cutover until contract.
