# Cheaper verification, and cheaper chunks of a move
## The problem
Verification took 66 of a split's 120 stream-seconds, and a third of a moved row's cost went in measuring it. Verification must go on
reading every value in both directions, so only the cost of doing that could change.

## A split
One shard: 175,000 employees, 2.1 million rows, in chunks of 250. The machine was busy, and the same loop took 2.9 to 3.8 s from one run to the
next. So the variants took turns chunk by chunk, in one run.

| Part | Before, s | After | |
|---|---|---|---|
| The plan's `record` query | 6.4 | 3.4 | `to_jsonb(ARRAY(...))` for `jsonb_agg(jsonb_build_object(...))`, which builds each element and then copies it |
| Comparing raw rows | 3.5 | 2.6 | As two arrays, with the join only if they differ |
| Reading the old records | 0.7 | 0.3 | One scan for a lookup of each key. The copy gains the same. |

The first row is a change to the example's plan, and **so to the benchmark**: a plan that keeps `jsonb_agg` does not gain it. The queries that
Switchback writes itself already had this form, and the peer's comparison never ran the plan's query.

The plan's two queries now take 4.6 of about 6.3 s, which is the floor for a full read. The rest of the profile is flat.

| Also tried | |
|---|---|
| Sorting both arrays, so that order would not matter | 3.3 s, nearly the join's cost. Instead the first 50 rows are compared first, so that rows in another order cost little more than the join. |
| The new records by one scan | 3.2 s for 3.3, and a plan's join may turn a range into a scan of whole tables. |

## A move
A chunk ends where its records fill a parcel. Finding that place loaded and rendered each record, once for the copy and again for the digest.
A prototype summed stored sizes in one scan, which took a flat row from 36 to 26 µs and a wide one down by a tenth. But `1e100000` is stored in eight
bytes, also inside `jsonb`. So the scan counts strings by their length, which needs no read, and fixed types by a constant, and renders only the
other types. That form was not timed again. It covers datasets of one table.

Cheaper digests were tried too. Today's costs 0.85 µs a row in each store; a hash of `record_send` cost 1.7, and SHA-256 of `COPY` in the agent 1.9.
