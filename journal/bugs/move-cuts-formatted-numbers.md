# Invoice numbers repeated, or overflowed, after a move's cutover
Status: partly fixed. Row: R6. Checks: `user-move-numbers-repeat` `user-move-sequence-by-trigger`

## Who found it
It came from real work with the product and from public bug reports.

## How it showed
A default of `lpad(nextval(...)::text, 6, '0')` gave the same number for every insert after cutover. A `numeric(9)` column that a trigger fills took no insert at all. `plan` had said nothing.

## Cause
The new store's block starts about 10^9 above the old values, or lower if a column cannot hold that. Only columns whose default is a bare `nextval` were counted.

## Fix
A column that a trigger's statement fills from a sequence now counts like one with such a default, also if the value passes through up to three variables. A text column that takes the number through `lpad`, `to_char` or the like, or has a length, is refused until the sequence has a `MAXVALUE` of its own, which the block then honours. Only the format's author knows how many digits fit.
A sequence in the root's schema that has been called, though nothing in the database uses it, gets a warning: nobody can tell which tables the application calls it for. `OWNED BY` has it move.

## Test
`MovedBehaviourTest.aNumberOfFixedWidthNeedsASequenceThatKnowsIt` and `theBlockFitsAColumnThatATriggerFills`. All nine cases failed before, and so did `aSequenceThatOnlyTheApplicationCallsIsNamedUntilAColumnOwnsIt`.

## Cost
A new refusal, mended by one `ALTER SEQUENCE`.

## What failed on the way
Counting every column that the trigger names was considered and left: one `smallint` flag would have squeezed the old store into a few thousand ids. So a value that passes through another function is still missed, and is a known issue.
At first any field that was computed from such a variable counted. A tester's check digit, a `smallint`, so capped the old store's sequence at 8,205, and a year from `to_char` was taken for
a fixed width. A field now counts by way of a variable only if it gets the value as it is, and a format only if the value is inside it (`whatIsOnlyComputedFromTheNumberDoesNotNarrowIt`).
The same tester then had `nextval(...) % 4` cap it, also in a variable that is assigned again (`links-round-robin-caps-sequence`). A remainder now never counts.
The fix's first tester (a model) saw `varchar(255)` refused as too narrow, and a sequence taken for its namesake in another schema. Only lengths up to 32 count now, and a name's schema does.

Leaving out every statement with a remainder also hid `lpad(nextval(...)) || branch % 10`, whose numbers then repeated. A tester of fixes (a model) showed it (`links-check-digit-hides-cut-number`).
Only a remainder of the sequence's value itself is now left out, and not under `lpad`. Two more cases of `aNumberOfFixedWidthNeedsASequenceThatKnowsIt` failed before that.

That narrowing was a regression: `(nextval(...) - 1) % 4 + 1` capped the old sequence at 8,205 again (`links-round-robin-from-one-caps-sequence`). And `n := n * 10 + n % 7` still hid an `lpad`
(`links-appended-check-digit-hides-cut-number`). A later tester of fixes (a model) found both. Each remainder whose left side holds the value is now cut out of the text, and the statement or
the variable counts if the value is still there. Three cases of `MovedBehaviourTest` failed before that. The tester also saw `lpad((nextval(...) % 100)::text, 2, '0')` refused, though it always fits.

## Through a variable, or in a child table
`n := NEW.number` followed by `lpad(n::text, 6, '0')` was missed, and so was a child table that cut its parent's number. The query now follows the
value: along foreign keys and inheritance, and within a trigger to each variable that is assigned or selected from it. Six cases of `MovedBehaviourTest` cover that.

The owning table's rule, that any function of the value counts, was not extended to children: most of their triggers look the parent up by that
value, and would all have been refused. There only a known cut counts. A cut in a table that stays behind, or inside a function that a child's trigger calls, is still missed.

## By any way at all
Each fix had followed the value one step further, and three ways were still open: a table that stays, a child with no foreign key, and a function that is given a variable.
No reading of the catalog closes them all, since the application may carry the value there.

| Option | Verdict |
|---|---|
| End the cause: a block with as many digits as the present values | No width could then be passed. But a sequence at 9,000 would leave the old store 250 ids for the whole move, and then fail valid inserts. Not built. |
| Small blocks that agents renew, with the stores taking turns | The only design with no jump. A bulk insert can outrun any renewal, and a restored store must learn of every lease. Not built. |
| Fit the block under the narrowest width in the database, unasked | An unrelated `% 10000` would cap the old store. Not built. |
| Ask about every fixed width in the database, and follow nothing | Taken. |

`fixed_widths` reads every function, generated column and view for the forms that only a number gets: `lpad`, a picture of digits, zeros put in front, and a remainder by a power of ten.
A width counts if the sequence has not outgrown it and its block would. Code that is known to work on another sequence's values is left out, or one invoice number would bring a question for each sequence of a whole database.
Five cases of `MovedBehaviourTest.aFixedWidthIsAskedAboutHoweverTheNumberGetsThere` failed before.

Off the followed ways these are still missed: a width under 4 or one that is computed, other cuts of text such as `left`, and code that cuts two sequences' values of which only one can be followed. So is all that the application formats itself.
For a whole database the cause is gone unless a store fails, since [its ids go on](../sequences-across-stores.md#a-whole-database-lends-its-next-values).

## In views and functions that read the column
`left(id::text, 6)`, `id & 1048575` and a computed width passed in a view, since the value was followed only into triggers and generated columns. It is now followed into each view that depends on such a column,
on through views that keep the column's name, and into each function that names the table. These count also if they stay behind, since they read the new store's values. A remainder or a mask may come after arithmetic.

All six cases of `MovedBehaviourTest.anyCutInCodeThatReadsTheColumnIsRefused` failed before, and `butNotACutOfSomethingElse` guards the other side. The cost is a question about a harmless `id % 2`.
A function's argument cannot be followed, since the application may pass anything. Asking about every `left` or `%` in the database would refuse most schemas, so that stays open (`aCutOfAFunctionsArgumentIsRefused`).

The longer query was at first compiled, for its estimated cost: 225 ms for each sequence beside 500 tables, views and functions, where it had taken 12. With `jit` off it takes 13 ms.
