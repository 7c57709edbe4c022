# A write whose landing cascaded into a moving dataset was acknowledged with one copy
Status: fixed for landings in an old store. Checks: `core-landing-cascade-not-settled`

## Who found it
A tester (a model) of the core.

## How it showed
Employees and leave requests were both moving. The employees were cut over, and the leave's new store was dead, with `when_down: wait`. A routed DELETE of an employee, which
cascades into the leave in the old store, got 204 after 3 to 4 s.

## Cause
The landing committed, and its wait for the other dataset failed. The next round found the version there, set off no trigger, got no warning, and answered the writer.
Another agent's courier could do the same at once.

## Fix
The old store keeps, in `reaches`, which versions' landings wrote other moving datasets, and `land` warns again whoever brings one of them. `land_own` declines such a write.
When the wait fails, the courier notes the parcel's writes in the new store's `undone` table, with a reason of their own, and only then clears their entries. Every writer
asks there, so it gets 504 or `08007`. The write stands.

Left open, by reading: a landing in a new store, whose own trigger writes a dataset that is moving out of that store, still waits for one round only. The old store's writers
ask nobody about their writes. And `reaches` goes with the functions, so a write that is under way while they are replaced may miss its wait.

## Test
`CrossDatasetWriteTest.aWriteWhoseLandingReachesAMoveThatIsBehind...` and `aCourierThatFindsTheWriteLandedWaitsToo`.

## Cost
Such a write is tried the short way, and then lands the long way, so the old store's sequences may skip a value. It leaves a row for each record of its parcel, until contract.
While the other dataset's store is down, each holds its link for 3 s, as before, and its whole parcel gets 504. Wrapped transactions that are open then get `40001`. Not measured.

## What failed on the way
Failing every round until the other dataset has caught up is simpler. It was not tried, because one cascade would then stop the whole link, and its rollback, for all of that outage.
