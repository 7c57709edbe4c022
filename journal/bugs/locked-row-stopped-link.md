# One locked row in the old store stopped every write of a link
Status: fixed. Row: H6. Checks: `core-locked-row-stops-link`

## Who found it
An independent tester (a model) of the core.

## How it showed
After cutover, the application held `SELECT ... FOR UPDATE` on one row of a table that stays. One write needed that row for a foreign key, and all the link's other
writes then waited for as long as the lock was held.

## Cause
A parcel lands in one transaction, and is sent again until it does. A lone write's own parcel waited with no limit at all.

## Fix
An own parcel no longer waits. A parcel waits 0.5 s, and is then tried with 10 ms, halved until the unit that needs the lock is found. The old store refuses
that unit, as it may any, and its writer gets 503, or 40001 in the wrapper. This is never done in a readmit, where the write may have been acknowledged. Nor is it
done to a transaction that wrote other tables too, which would be undone only in part. Skipping the unit would not do, since later ones may rest on it.

## Test
`WholeTransactionTest.aLockedRowOfTheOldStoreHoldsUpOnlyTheWriteThatNeedsIt`, which got 504 without the fix.

## Cost
Each try of such a write holds the link for 0.5 s. A write that would have got its lock a little later now has to be sent again. An earlier release's wrapper
reports it as 08007.

## What failed on the way
Nothing.
`HandoffCrashIT` stopped a handoff's drain with a lock on the record's row, and then failed now and then: if killing the agent took over half a second, the old store
refused the unacknowledged write, as it now should. The test holds the record's version instead, with no time limit. Its steps and assertions are unchanged.
