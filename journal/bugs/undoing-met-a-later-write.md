# A write could not be undone, because a later one had taken its unique value
Status: fixed, but for what Cost says. Row: none. Checks: `core-undo-meets-other-link` `move-freed-value-taken-above-read-committed`
`core-undo-meets-new-rule` `core-undo-meets-landing`

## Who found it
An independent tester (a model) of the core. The case within one link came from reading the fix for L10.

## How it showed
Two shards were merged into one, and cut over. A delete was on its way to an old shard that would reject it. Meanwhile a record of the other old shard took the deleted record's
address, and was acknowledged. The undoing then failed with 23505 for ever, the link took no write, and `rollback` did not end.

Within one link, the same happened if the first write filled a parcel by itself. It was sent again and again, and the later one never got its turn to be refused.

The first fix left three ways in, of which a second tester found the last two: a writer above READ COMMITTED, a rule that only the new store has, and a record
that lands from another old shard in a canary.

## Cause
A write is judged by an old shard, which knows only its own records and its own rules. A unique rule of the new shard may reach further.

## Fix
On every new shard, a row trigger keeps each row that gives up a value under a unique or exclusion rule, for as long as its record has an entry (move_freed.sql). A write
of another record that would clash with it fails with 40001, and the agent tries a routed one again. A landing that would becomes a misfit, and is tried again as those are.

A transaction above READ COMMITTED cannot read what was given up after its snapshot, but a constraint can see it. So each kept row has a point, made of the value's hash
and its transaction's id, under an exclusion constraint. The taker inserts the ranges of all the ids that its snapshot does not show, and takes that back. A violation means
that the value is not free. Those who give values up never meet each other there.

Once an undoing has failed, a backlog's transactions are still taken in random order, so that one in the way is refused too.

## Test
`MergingMoveTest`: `aValueThatOneLinkHasGivenUp...` and the three that begin with `nor`. Each fails without its fix.
`WholeTransactionTest.soIsOneWhoseUniqueValueALaterTransactionHasTaken` now empties the kept rows between its writes, since the second would otherwise never commit.

## Cost
From cutover until contract of any move: a catalog query for each written row. Where a unique rule lacks a column of the record's key, also two small queries for each rule,
and a copy of the row if its value changes. Not measured. Where a rule is an exclusion constraint, or its type has no hash, all values count as one, so a
transaction above READ COMMITTED is failed, or kept waiting, by any that gives one up.

Some things still stop an undoing: a value that is taken under a deferred rule before its holder gives it up, a row of the new store's own table that has come to refer to the
record, and from reading a value that is taken across a replacement of our functions. The link's writes then wait until the cause is removed, or until `rollback`.

That rollback used to wait too, since it drains before it closes. It now closes first if an undoing has failed, and the closed store keeps what it cannot put back as misfits
(`put_back`). An open one cannot, since a misfit reads as absent. Nor does one in a readmit, which may be contract's and has no way back; there `rollback --detach` is the way on.
Both cases of `StuckUndoingTest` waited in vain for two minutes without this.

## What failed on the way
Having each write wait for the other links' entries needs no values, but one old shard's outage would then stop them all.

The guard first cast rows to their table's name, so once it ran in every move, a table called `box` or `path` took no write after cutover. A tester of the fix found that
(`links-table-named-box-refuses-writes`). It now names the row's type, and `MergingMoveTest.aTableMayHaveTheNameOfABuiltInType` failed before.

A row that each freeing write updates would fail a writer above READ COMMITTED in time, but makes all of a link's writes queue on it. Letting the undone record become
a misfit would always end, but the new store is the authority then, and its lists and SQL would lack the record.

A tester of this fix (`links-purge-slows-later-inserts`) deleted 15,000 rows under an exclusion constraint. Inserting 300 then took 7 to 11 s, since only a write that gave up a value swept
the settled ones. Now any write of a guarded value does (`anInsertSweepsTheValuesThatAreFreeAgain`, which failed before). Writers above READ COMMITTED still sweep nothing.
