# A domain inside a composite was checked in UTC
Status: fixed. Checks: `loss-domain-in-composite-zone`

## Cause
Our own types leave out domains, so that only a table runs their checks, in the user's zone. A composite of the user's keeps its domains, and runs them when a value is read, which we do in UTC.
So a routed write took what plain SQL refuses, and refused what it takes. The test of a move then showed the same in parcels, and in the sample that `plan` rehearses.

## Options
| Option | Verdict |
|---|---|
| A twin of each composite, without domains | Casts at every depth, through arrays too, and types to keep in step with `ALTER TYPE`. |
| Read the body in the user's zone | A time with no offset would change its meaning. |
| Give each time its offset first, and then read in the user's zone | Taken, and only where a record hides a domain. A parcel's times have offsets already. |

A composite that a body gave as one string was at first still read wholly in the user's zone. `literal_with_offsets` now splits such a literal, and those of arrays and ranges,
and rewrites only the parts that hold a time. Turning it into a JSON object was rejected: a `jsonb` field would become a JSON string, and an array would lose its bounds.

## Test
`OwnZoneTest`: in a field, an array and a further table, as one string, and through a move.
