# Amend compared its sample once for each version row
## Problem
In torture's seed 734105, `amend` of a retype stopped a shard's writes for four minutes. Its rehearsal adds the column to the other table,
and holds that lock while it compares 400 records.

## Cause
The query joined the sample to `versions` by `EXISTS`, and called `diagnose` in the same `WHERE`. If `versions` was last analyzed before the
copy, the planner expects no row with the new layout's mark. It then reads `versions` first, and the sample, with its filter, for each row.
With 500 records that took 73 s, and under 1 s with later statistics or none.

The first guess was the swap of names just before it. The server's log showed a session that failed only when it came to send a result.

## Fix
The conditions are now the arms of a `CASE`, which fixes their order. `AmendSampleTest` counts the comparisons.
