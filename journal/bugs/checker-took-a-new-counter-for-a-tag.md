# The checker took a counter that began again for a new tag
Status: fixed. Found by `bin/torture --seed 12773 --duration 3m`, on a very busy machine.

## How it showed
The run reported 259 violations. Those that it printed were of P1 and P2, mostly two writes with one version.

## Cause
The raw history had none such. One key went 4.1, 4.2, 5.3, 9.4, a delete at 9.5, and then 17.1, 20.2 and 25.3: its tombstone had been collected, and its counter began again under a later epoch, as it may.
To allow for [the new tags after an added column](../torture.md), the checker gave each version the first that had its counter. So it turned 17.1 into 4.1 itself.

## Fix
A version counts as another's new tag only if it comes next in order, no write returned it, and the other is no delete's. That excuses less than before.
The saved history was checked again with it. `RetaggingTest.aCounterThatBeginsAgainAfterADeleteIsNoRetagging` has the case.
