# Looking ahead for misfits
## Problem
`plan` tried the first 400 records. That tells a wrong mapping from a right one, but dirty data is rare and lies anywhere: under a new
unique rule `plan` reported nothing, and the copy found the duplicates. `status` then named 20 keys, with no reason for each. And a
misfit stayed after the operator had corrected the other half of its duplicate, because nothing wrote the record itself.

## Options
Only the last was built, so only it has numbers.

| Option | Outcome |
|---|---|
| Turn each rule into a read-only query: `IS NULL`, `NOT (check)`, `GROUP BY ... HAVING`. | No disk, but a second implementation of what fits. One failed cast ends the query, and the round trip goes unchecked. |
| Many short rehearsals, one for each range of keys. | Short transactions, but it misses a duplicate whose halves lie in two ranges, which is the usual case. |
| Go on in the rehearsal's transaction, refilling the stand-in tables and keeping the new ones. | Chosen. It is the migration's own code, and the real unique index finds the duplicates. It costs disk and holds back vacuum, so it has a time limit and says how far it got. |

A plan with a foreign key to an outside table locks that table against writers until the rehearsal ends. That is short for a sample, and
an outage for a scan. So the look ahead reads its own locks, asks a second session which of those tables existed before, and stops at
the sample if there is one.

Two kinds of dirt show in no record, and so take a query each after all: a row with no root row, and, within one store, a break of a
foreign key, which is added only after the copy.

## Measured
One table of an integer key and 32 characters, given a `bigint` key and a unique rule, whose last row repeats its first. Three runs each,
on a 32-core machine with a load average above 120, so the figures show only that the time grows in proportion. Each run found the one misfit.

| Records | Within one store | In a move |
|---|---|---|
| 30,000 | 3.8 (the JVM's first), 1.7, 1.2 s | 1.0, 0.9, 0.9 s |
| 300,000 | 7.0, 6.6, 6.7 s | 8.0, 7.6, 7.3 s |

## Trying misfits again
Agents go round the misfits, ten at a time. Storing a record afresh updates its version row, and that fails any writer of the record
that has an older snapshot. Done twice a second, it would starve a slow `REPEATABLE READ` transaction for good. So within one store a try that fails
again is rolled back, and no other transaction can tell that it happened.

## A bug on the way
The test of values that a record's array cannot show ran only for a move. Within one store the checks knew of JSON nulls alone, so a
replaced further table's `-0` would have become `0` at contract, and `[0:1]={1,2}` would have become `{1,2}`. They are misfits in both now.
