# Statements on mapped tables landed as their sum
Status: fixed.

## How it showed
After cutover, a transaction raised a balance and lowered it again, in tables that the plan maps to others. The old store's audit trigger recorded neither.

## Cause
Such statements were given no steps on purpose. One write of the old layout may be several of the new one, and the record between them can break a rule of the old store, such as `NOT NULL`.
Replaying each would have refused valid transactions.

## Fix
They get steps, and the parcel says that they are of mapped tables. An old store with a trigger of its own tries each in a subtransaction, and passes over one that it would refuse or that would set off a delete action.
The sum is judged as before. With no such trigger it stores only the sum.

## Cost
The new store reads each statement's records once more, as it does for tables that move as they are. It cannot know whether the old store has a trigger. The bound of 8 MB on steps now holds here too.

## Test
`WholeTransactionTest.andEachStatementOnMappedTablesThatLeavesARecordWhole`
