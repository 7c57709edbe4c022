# A new store that had caught up lacked records that had traded a unique value
Status: fixed. Found by an independent tester (a model), whose transactions swap unique values while the new store is restored.

## How it showed
For up to 25 s after a link had opened again, direct SQL in the new store found such records stale or absent, and `status` listed them as misfits.

## Cause
A readmit lands parcel by parcel, so a record can want a value that a later parcel frees. The new store made it a misfit and raised its version, so no pass sent it again.
A retry existed, but ran only if the new store was to serve, or after a detach. Otherwise the background retry mended ten records every 500 ms.

## Options
| Option | Verdict |
|---|---|
| Always retry every misfit before the link opens | A move with 100,000 true misfits would keep production closed for minutes at each restart. Kept only where the new store is to serve, and so has few, or after a detach, where the old store is open. |
| Hold the record back with no version, as the old store does | A catch-up lands live writes too, and their clients would wait for its end. |
| Make it a misfit as before, and note it in `held_back` | Taken. The note outlasts the agent and the readmit, so the work is bounded by what was rejected while the store was behind. |

## Fix
The pass ends by sending the noted records again for as long as that helps. A misfit's rows are deleted, so one round usually frees every value.
Where a table of the new store needs those rows they stay, and the rest are then stored as one, by way of spare values. In a merge, a link whose record still clashes waits until the shard's other links have been sent theirs.

Once 16 records of a parcel clash, the new store now rejects whole halves, as the old one does, since all are tried again. It never does so on that second try.

## Test
`CatchUpTest`. Four of its first five cases failed without the fix. The fifth passed, since it traded only two of 600 values and those shared a parcel. All 600 now trade.

## What is left
Records whose rows must stay are stored all or none. So beside a true duplicate they remain misfits, and are named with it.
