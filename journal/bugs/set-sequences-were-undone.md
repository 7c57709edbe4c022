# A rollback undid `setval`, and numbers repeated
Status: fixed, but for what the README lists. Checks: `commit-setval-repeats-ids`, `group-setval-lost-at-rollback`, `field-setval-undone-by-rollback`, `commit-drawn-numbers-repeat`, `group-identity-restarts-high`, `move-cut-number-repeats`

## Who found it
Independent testers (models). After `setval(max(id))` and a rollback, four ids were given again. A ticket number that had been set to 1 went on at 500,000,050.

## Cause
The design took a sequence only to rise, by `nextval`, in a transaction that writes a row. Its place travelled only with records, and only the highest was kept.
The block's start was the sequence's `START`. Each parcel read every sequence, and so waited for a transaction that was restarting one, which waited for the parcel.

## Fix
[The decision](../sequences-across-stores.md#a-value-that-the-application-sets) has the design, in `move_blocks.sql` and `move_loans.sql`. An agent also tells the new store once a second where the old sequences stand,
a lone new shard keeps its `START`, and a parcel leaves out a sequence that is locked.

The room above a value below zero overflowed `bigint`, which failed every commit after cutover. It is now counted from zero.

Lists at first lent any sequence that no other table's default used. An independent tester (a model) showed a staying trigger's numbers outgrowing their column. Now a moving column must own it, and nothing else name it.
That tester also set a sequence that a staying table shared, and both stores gave the same numbers. Such a one now goes back to its block.
The test failed once: a cutover within a second of the rollback still knew the earlier loan's end, and ended the lower loan at once. The rollback now lowers that note itself.

## Cost
Three small queries a second for each link with a sequence. After cutover each landing reads the old store's sequences. Neither was timed. The move's schema has one more table.

## Test
`SetSequencesTest`.

## Left
Both have an expected failure in `SetSequencesTest`. These cures were weighed on paper, and none was built.

| Bug | Cure | Why not |
|---|---|---|
| A shard of several restarts high | A low `START` in the shard's own turn | `TRUNCATE` empties one shard. The ids from before the move are still on the others, so it would give those out again. In a canary the old store draws there too. |
| A restart undoes `setval` | Keep a low value after a restart | The disk may be from before a rollback, since which the old store has given those values out. |
| A canary undoes it | Pass it to the old store | Both stores would then draw the same values. |
