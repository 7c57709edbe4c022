# An added column kept a lost row from coming back
Status: fixed. [A lent trigger](added-rule-kept-rows-out.md) has since replaced the lent default. Found by [an independent tester](../trying-the-fixes-for-losses.md) (a model).

## How it showed
Django adds a column as `NOT NULL DEFAULT x`, and then drops the default. In a move, a row was inserted after that, and the store restored from before the insert.
The new store came back without the row, which it kept as a misfit. The old store's readmit never ended. With a column `GENERATED ALWAYS AS IDENTITY`, the readmit never ended either.

## Cause
A landing names only the columns that the move knows, and the added values follow in an `UPDATE`. The insert broke the `NOT NULL` rule before its value came.
No `UPDATE` may set such an identity, and that error was not among those for which a value is saved instead.

## Options
| Option | Verdict |
|---|---|
| Store the added values in the landing's own statements | The whole fix, also for a `CHECK`. But those statements are generated for known columns, and are the hot path. Not built. |
| Drop the rule, and make it again | It scans the table under the exclusive lock, for each parcel. |
| Lend the column a returned value as its default, within the landing's transaction | Taken. It changes only the catalog, and locks only if a row is really absent. |

Two lost rows in one parcel share the lent value for a moment, so a column that is also unique may still keep one out. That was not tried.
At first an identity's value was saved in `repairs`, and the row got a new number. The lent trigger now gives it, since a trigger may set what an `UPDATE` may not.

## Test
`AddedValuesTest.aLostRowComesBackThoughItsColumnHasNoDefault`, `soDoesOneWhoseCommitWasLost` and `aValueThatNoUpdateCanGiveComesBackWithItsRow`.
