# Only `plan` asked whether a trigger reads its depth
Status: fixed.

## How it showed
By reading. From cutover until contract, a trigger of ours runs the action of a foreign key between records, so the `AFTER` triggers of those rows fire one level deeper. One that tests `pg_trigger_depth()` then
skips its work. `plan` refused that, but a move that an earlier release had begun was never asked, and neither was a trigger that `amend` brought.

## Fix
For those two kinds of move, each look at the new store asks the same question, while it has slices to be cut over. The answer blocks the cutover. The definitions are read only if some function of the user's has the word.

## A move that is cut over already
No gate is left to ask, and blocking its contract would prolong the very state that is wrong. The depth cannot be put right either: only the server's own action can leave its rows' triggers to the outer statement.
An upgrade and an amendment both make the functions again, so that step now lists such keys, and their action fails with `0A000` if it changes a row. Other writes go on, and contract or rollback ends it.
The test takes the way of the amendment; no test upgrades such a move.

## Test
`TriggerDepthTest`

## Since 0.6
The new store has [the real keys](../real-keys-in-the-new-store.md), so the depth is right. The question, the refusal and that test have gone.
