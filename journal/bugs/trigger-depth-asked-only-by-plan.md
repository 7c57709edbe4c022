# Only `plan` asked whether a trigger reads its depth
Status: fixed.

## How it showed
By reading. From cutover until contract, a trigger of ours runs the action of a foreign key between records, so the `AFTER` triggers of those rows fire one level deeper. One that tests `pg_trigger_depth()` then
skips its work. `plan` refused that, but a move that an earlier release had begun was never asked, and neither was a trigger that `amend` brought.

## Fix
For those two kinds of move, each look at the new store asks the same question, while it has slices to be cut over. The answer blocks the cutover. The definitions are read only if some function of the user's has the word.

## What is left
A move that was cut over before the upgrade is asked only after a rollback. Blocking its contract would prolong the very state that is wrong.

## Test
`TriggerDepthTest`
