# The time zone of the user's defaults and triggers

## The problem
Our functions run in UTC, so that a record reads the same everywhere. The user's code ran inside them: in New York, `current_date` was tomorrow's from 19:00,
and a check on the hour refused a valid write. `OwnZoneTest` showed the refusal, and a deferred trigger that did not see the server's zone.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Run everything in the database's zone | Records and digests would differ between stores, and after an `ALTER DATABASE`. |
| Set the zone once for each connection | One call needs both zones, so it must still switch. A pooled connection would lag an `ALTER DATABASE` by up to its lifetime, and the mirror in an application's session would have no value at all. |
| A constant function that each look keeps current, with a switch around the statements that write | Chosen. Where the database and the agent are in UTC the constant is null, and no setting is changed. |

## Cost
Single routed inserts with a `now()` default, sent in turn to a UTC and a New York database, 2,000 each in each of four rounds, on four cores of a shared machine.
The medians in µs were 363 and 377, 387 and 392, 516 and 524, 533 and 533: at most 4% more outside UTC. The UTC case was not timed against the earlier code.

## Left as it was
`DateStyle` and the other output settings stay fixed for the user's code. Nearly every server differs from our `DateStyle`, so every write would pay.
A body is parsed in UTC, and a domain's check runs during that.
