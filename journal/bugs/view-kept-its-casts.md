# A view that contract made again kept its casts to a column's old type
Status: fixed. Row: R6. Checks: `user-retype-view-keeps-casts`

## Who found it
It came from real work with the product and from public bug reports.

## How it showed
After `integer` became `numeric`, a view rounded 7.49 to 7. After `varchar` became `citext`, one compared with case.

## Cause
The server keeps no source of a view or a policy. What it prints has the casts that it had put in.

## Fix
`KeptCasts` looks in that text for a cast around a retyped column, to a type that the server would cast the old type to unasked, and not the new one. For a type like `citext`, which falls back to the old
type's operators, any operator beside the column counts. `plan` refuses, and contract's gate asks again.
At first it went by the column's name, and missed a view over a view that renames it. It now follows each view's column that is made from it and has its type.

## Test
Four cases of replacement/refusals.yaml, and `ReplacementTest.aViewsCastsStandInTheWayOnlyIfTheyWouldChangeItsAnswers`. All failed before.

## Cost
A new refusal, which also meets such a cast that the view's author wrote.

## What failed on the way
A name that a subquery gives, or a view's column of another type such as a sum, is not followed. Refusing every view, as PostgreSQL does, would have stopped most widenings of a key.
