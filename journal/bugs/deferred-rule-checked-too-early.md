# A deferred rule was checked before a deferred trigger had finished
Status: fixed where the rule fails; a trigger that does not fail still runs early

## Who found it
An independent tester (a model). A deferred trigger posted two ledger lines, and a deferred rule wanted them to balance. The record API always refused that, and the port did after cutover.

## Cause
A reply or a seal must have what deferred triggers write, so we fire them by `SET CONSTRAINTS ... IMMEDIATE`. That also holds for the events that they queue, which a commit would leave for its next round. Landings did the same to triggers that stay behind.

## Fix
If the firing fails inside a trigger's own write, as the error's context shows, it is taken back. The triggers are then fired one name at a time with the others deferred, and last of all together, so no rule is skipped.

| Option | Why not |
|---|---|
| Always fire by name | It changes the order of events in commits that work today. |
| Fire those that write first | Their text does not tell which do. |
| A first event of ours that defers all again, which would be exact | Nothing can be put at the head of the queue, except by a write at each transaction's start. |

A tester found that the savepoint broke a trigger which compares `xmin` with its transaction's id. So the port sets one only if the store has deferred triggers, and no function there names `xmin` or `xmax`.

It costs that savepoint, and one in most landings, which was not timed. In the second try a trigger draws from its sequences again. A chain of over five such triggers may still fail.

## Test
`DeferredRulesTest` and `OrdinaryWorkTest.afterCutoverADeferredRuleWaitsForAllThatADeferredTriggerWrites`.
