# The triggers that stand in for a move's keys and checks did other things than those
Status: fixed, one case by a refusal. Checks: `core-unenforced-key-cascades` `core-late-check-judges-otherwise` `core-long-cascade-refused` `core-cascade-skips-guarded-trigger` `core-late-not-null-closes-readmit`

## Who found it
An independent tester (a model) of the core.

## How it showed
All after a move's cutover, and with no fault.
- On PostgreSQL 18, deleting a manager deleted ten people in both stores, by a key that was `NOT ENFORCED`.
- On 18, during contract, a check on a virtual column passed everything, and a `NOT ENFORCED` one refused valid writes.
- Deleting the head of a chain of 1,000 records got "stack depth limit exceeded".
- A trigger behind the guard `pg_trigger_depth() > 1` skipped the rows that a cascade deleted, so its count was wrong.

## Cause
The new store gets keys between records, and `NOT VALID` checks, only at contract. Until then our triggers stand in. They were made without reading a rule's last words, a virtual
column is null in `NEW`, and a trigger's statement nests where the server's own cascade is queued.

## Fix
- A rule that is not enforced gets no trigger.
- In a table with a generated column, the check reads the stored row.
- Past a depth of 16 an action leaves its rows in a table, and the outermost one works through them (move_actions.sql).
- `plan` refuses an `AFTER` trigger whose function reads `pg_trigger_depth()`, on a table that such an action writes. A move that is running is not checked.

PostgreSQL 18's `NOT NULL ... NOT VALID` was taken for a foreign key, so a readmit during contract added it, and waited for every reader. It now has a check's stand-in, and so gives `23514` until
the move has ended. `LateRulesTest.norDoesItForANotNullThatIsNotValid` failed on 18 before.

## Test
`KeyActionsTest`, `LateRulesTest.aCheckSeesAGeneratedColumn...` and a case of moves.yaml. The first two classes run on 18 too, where all three tests failed without the fix.
`core-cascade-skips-guarded-trigger` asks for the move to work, and so now stops in its set-up.

## Cost
A new refusal, and one more function call for each row that an action is run for. Not measured.

## What failed on the way
No trigger of ours can have the user's fire at depth 1, and the real key cannot be there while records land in any order: only a superuser can turn off its checks alone.
Deleting all descendants in one recursive statement was dropped on paper, since a `BEFORE` trigger that spares a row also spares those under it.

The refusal at first took no account of events, and so met an `AFTER INSERT OR UPDATE` trigger under a key that only deletes (`links-insert-trigger-refused-for-depth`).
