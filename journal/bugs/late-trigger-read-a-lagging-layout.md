# A trigger that came during a split ran, and could read the layout that is behind
Status: fixed, by a refusal. It was A31 of 0.6's known issues.

## Cause
`plan` refuses such a trigger, and a look reported a later one as a fault. But a fault only blocks cutover, so the trigger went on computing from stale rows.

## Fix
`lags.sql`. Each look notes which tables are tied to the split, and a mark of each of their triggers that it has passed or failed. After each statement, and each routed write, the shard asks for triggers with another mark.
It refuses the write if one of them is on a table that the transaction has locked for writing, and either a look has failed it or its own function's words leave a doubt.

| Option | Verdict |
|---|---|
| Refuse only what a look has failed | The trigger runs until that look, and for ever if the agents are down. |
| Refuse whatever no look has passed | Adding an `updated_at` trigger would fail writes for a second. |
| Ask once for each plan, as for loads | Replacing a function has no plan of ours made again. |
| Judge a new trigger by its own words, and leave the rest to the look | Chosen. It is doubtful if it names a stale table, a view, a partition or a function of the user's, or runs text. |

## Cost
Nothing in a split with no lag, where the condition is a constant. With one, a catalog query for each statement, which was not timed.

## What the first version missed
Until the next look it did not notice a change of a function that a passed trigger only calls, a table that a new foreign key had tied in, or a declaration that no longer fitted its code.
A mark now covers every function that the table's triggers name, at any depth. Each tied table has a mark of its keys, and while that differs, the triggers of every written table are judged. A declaration counts only once a look has read it.

## Test
`StaleReadsTest.aWriteThatMayRunOneIsRefusedFromItsFirstMoment` and the two cases after it.
