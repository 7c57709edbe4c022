# A group's `amend` refused a foreign key that was added again under its name
Status: fixed, but for partitioned tables. Found by a model that tested applications' own migrations in a move.

## How it showed
After `DROP CONSTRAINT author, ADD CONSTRAINT author ... ON DELETE CASCADE`, `amend` exited 3 and cutover stayed blocked. Under another name the key passed. Nothing was lost.

## Cause
`AnnexPlanner` took a key for planned if its table and name were. So the change was treated as a dataset's rebuilt rule, and `CarriedRule` carries no foreign key.

## Fix
Such a key comes with an annex, which lists it in `remadeKeys`. So does one that an earlier amendment dropped.

- The amended design loses the earlier key's statements, so cutover and contract know only the later one.
- The new store drops an earlier key that a reader kept a rollback from dropping, and forgets that an amendment dropped the name.

## What failed on the way
The first plan kept the drop, and compared its amendment's number with the key's. But giving the keys at cutover would have replaced the note of that drop, and the next amendment would then have dropped a live key.
It first counted a key that had been changed by hand in both stores after cutover, and so refused that. `MissedAmendmentsTest` showed it.

## Test
`GroupAmendTest.aForeignKeyThatIsAddedAgainUnderItsNameIsCarried`.

## What is left
A partitioned table's key is planned for each partition, under the same name, and those statements are not replaced. It is still refused.
