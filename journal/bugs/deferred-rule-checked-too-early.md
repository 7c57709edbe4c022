# A deferred rule was checked before a deferred trigger had finished
Status: fixed in the record API. After cutover, on the port and in landings, only where the rule fails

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

## The record API is now exact
The third option can be had there, since we begin the write. If the database has deferred triggers, the write first inserts a row of ours. `SET CONSTRAINTS` marks all that it will fire before it fires anything,
so that row's trigger, which comes first, can defer them again while the marked ones go on. It also queues the head of the next round.

No SQL tells whether events are waiting. So the rounds end with one that has used no command id, and so has written nothing. What a head itself uses is measured, or an audit's trigger on our table would make the loop endless.

The test for this found a second fault of the turns: they passed a write that a commit fails, since a trigger that failed for coming first was tried again later. The record API no longer takes turns.

A single write used to ask for deferred triggers after its statement, and must now ask before it.

| Option | |
|---|---|
| Ask twice | A second scan of `pg_constraint` in each write of a table with any trigger. |
| Ask only before | A write that waits for `CREATE CONSTRAINT TRIGGER` would reply without what that trigger writes. |
| Ask in the statement that reads the fence | It would name every table before a stale write is turned away. |
| **Ask in the `RETURNING` of the version's statement, and again only if the next statement was planned with such triggers there** | Chosen. A database without them runs no statement more. |

With them a write costs a second scan, five small inserts and deletes for one round that writes nothing and two more for each further round, and saves a subtransaction. None of that was timed.

The port and a landing would need the head too. On the port that makes a writer of every transaction, or takes a trigger on every table. A landing would need the scan, which it does not make today.

## Test
`DeferredOrderTest`, `DeferredRulesTest` and `OrdinaryWorkTest.afterCutoverADeferredRuleWaitsForAllThatADeferredTriggerWrites`.
