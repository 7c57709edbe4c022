# A rule over an added column kept restored rows out
Status: fixed. Found by [an independent tester](../trying-the-fixes-for-losses.md) (a model).

## How it showed
After cutover a table gained `colour text CHECK (weight = 0 OR colour IS NOT NULL)`, and a write set both columns. The new store was restored from before that write, with no `amend` in between.
It opened, and served SQL without the row, which it kept as a misfit. In the old store the same kept a readmit from ending, and a lost commit could not be rolled forward.

## Cause
A landing names only the columns that the move knows, and the added values followed in an `UPDATE`. So the rule judged a row that had never existed: the new weight with the disk's colour.
[The lent default](added-column-kept-a-row-out.md) had covered one case of this, an absent row under `NOT NULL`.

## Options
Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Store the added values first | The rule then judges the other mixture, and an absent row has nowhere to put them. |
| Keep the store closed | Safe, but the store has all that it needs to open. |
| Drop the rule, and make it again | It scans the table under the exclusive lock, for each parcel. |
| Lend the table a `BEFORE` trigger, within the landing's transaction, that gives each row its returned values | Taken, in the place of the lent default. The landing's statements stay as they are, and each row has its own value, which a unique column needs. |

The trigger is lent only for returned values, and only to a table where an added column has a constraint, a unique index, or `NOT NULL` with no default.
It locks the table. A roll forward runs while the store serves, so it first tries without.

## Test
`AddedValuesTest.rowsComeBackThoughARuleTiesThemToTheirAddedValues`: a restore of each store and a lost commit, with changed and absent rows, a child table, `jsonb` and a unique column. The test after it has a partition with a rule of its own.
Before the fix, the old store's readmit and the rollback after the lost commit were still waiting when the run was ended at 100 s.

## A domain that takes no null
The server checks a domain as it fills in the columns that an insert leaves out, before any trigger. So such a column is also lent one of the returned values as its default, which the trigger
then replaces with the row's own (`AddedValuesTest.aLostRowComesBackThoughItsColumnsDomainTakesNoNull`).
