# A trigger that writes another record missed it after a reshard, or failed during a canary
Status: fixed, by [a later decision](../proof-or-declaration.md) that replaced all of this. Row: none. Checks: `core-reshard-trigger-misses-record` `core-canary-stops-cross-record-trigger` `core-canary-passes-trigger-rule` `core-canary-passes-counting-trigger`

## Who found it
An independent tester (a model) of the core.

## How it showed
Hiring someone added one to their manager's count. After the cutover of a move from one shard to two, the manager was on the other shard. The trigger's UPDATE found no row, the
write got 201, and the count was wrong in both stores. In a move from one shard to one, at 50 percent, such a write got 503 for as long as the canary lasted. `plan` named neither.

## Cause
`plan` took a trigger that uses only the dataset's tables for one that stays within its record.

## Fix
No move can make the first case work: after contract the trigger still sees one shard. So `plan` refuses it where a shard's records are spread, and the trigger's function uses
the dataset's tables and fields of its row, but never the placement column. Which rows any other such trigger finds cannot be told from its text, so that is a warning.

The canary's writes are refused whole, and nothing is lost. At first `plan` only named the trigger. A second tester then showed that a canary also lets a rule pass: each store ran a trigger that
refuses a second booking on its own lagging copy, and 171 of 200 rooms were booked twice. So the move's design now carries that warning, and `cutover --percent` is refused with it.

That rule judged a function as a whole, so one use of the placement column excused all its statements. `TriggerReach` now judges each statement, also in the functions that are called: every
table of the dataset in it must have its placement column held equal to the row's, directly or by a join, a variable or an argument.

Left: a statement that is made up at run time, which gets a warning, and a move that began before the upgrade. Its design has no verdict, and the controllers, who decide a cutover, cannot read SQL. Refusing
every such move's canary would stop those that have no trigger, some of them halfway.

## Test
Three cases of `MovePlanTest` in moves.yaml, which fail without the fix. `MovesTest.aMoveWhoseDesignRulesOutACanaryIsCutOverWhole` cannot be built without it.
`TriggerReachTest` has 14 bodies that passed before, and 16 that must go on passing. The case `triggers` of moves.yaml expected no warning of a function that read every
record; its functions now keep to their own.

## Cost
A new refusal. It also meets a trigger that stays on its shard by some other column, until that names the placement column too. A reshard that is running is not checked.

## What failed on the way
The first form counted the trigger's own table whenever it had a `WHEN` condition, and so named triggers that read nothing.

The first refusal of a canary did not stop the tester's own trigger, whose `id <> NEW.id` counted as finding rows by the placement column. A field in such a comparison no longer counts.
That let a trigger pass whose only field was in `NEW.state <> 'waiting'`, as a third tester found. Judging each statement covers it.

A tester of `TriggerReach` got `coalesce(NEW.thread, NEW.id)` past it, and had a bare `CASE`, and rows picked by a subquery, refused (`links-reshard-trigger-misses-thread`,
`links-reshard-refuses-own-record-trigger`). Every outcome of an expression must now be the row's own value. `TriggerReachTest` gained five bodies for these.

Judging every outcome refused a variable that starts as 0 (`links-reshard-refuses-initialised-variable`, by a tester of fixes, a model), and took a `NULL` argument for the placement value.
A blank beside a real value now counts for nothing, so a trigger that did mean record 0 there was missed. Both lists of `TriggerReachTest` have these cases, and both failed before.
The second was also `links-null-argument-hides-other-record`. That tester found `plan` to accept `id = ANY (ARRAY[own, other])`, `id = (SELECT coalesce(boss, id) ...)` and `id IN (SELECT own) OR id = NEW.other`, which stay open.

A later tester of fixes (a model) lost half the updates of a house account that way, with `CASE WHEN ... THEN 0 ELSE NEW.id END` (`links-reshard-trigger-misses-record-zero`). A blank that a `CASE` or a branch of an `IF`
chooses now counts as another record. Two more bodies of `TriggerReachTest` failed before that. At first a `CASE` in any assignment counted for all (`links-reshard-refuses-case-on-operation`, by the fix's tester, a model). A variable that starts as 0, and is given the row's value only in a branch, is still missed.
