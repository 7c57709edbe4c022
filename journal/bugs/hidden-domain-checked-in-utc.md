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

Left: a composite that a body gives as one string is read wholly in the user's zone.

## Test
`OwnZoneTest`: in a field, an array and a further table, and through a move.
