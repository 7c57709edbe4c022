# A framework's migrations in the window
## Problem
A window lasts two weeks, and teams deploy meanwhile. Three ordinary Django migrations went wrong on a table that was being replaced.

| Migration | Before |
|---|---|
| An index | `amend` exited 0, and left it to be built by hand in our schema. |
| A required field: `ADD COLUMN ... DEFAULT ... NOT NULL`, then `DROP DEFAULT` | `amend` refused it. We found that only by writing the test as Django writes its SQL. |
| A greater `max_length` | The server refused, and named a view of ours. |

## Indexes and required columns
A move already had steps that add a rule with no long lock. The waiting table now gets the same ones, after the added columns' values, since a rule may be
about those. So a required column arrives there as one that allows null. A partitioned table gets each partition's index first, and then takes them over.
A rule that does not suit the waiting table is left out and not refused, because a rollback amends unasked and must not stop at that.

## A wider varchar
Our views hold each column in place, and the server refuses any `ALTER TYPE` of a column that a view names.

| Option | Outcome |
|---|---|
| An event trigger that steps aside | Needs a superuser. Not tried. |
| Hold the column with a check on a table of ours, `CHECK (hook((NULL::t).name))`, and not with a view | Tried by hand on PostgreSQL 15. `ALTER TYPE` passes, and even runs the function, which could refuse in our own words. `DROP COLUMN` is refused. But `DROP COLUMN ... CASCADE` takes the check along, after which every mirrored write would fail. We found nothing that stops the cascade and lets the retype through. A rename would break the mirror too. |
| A sequence that the column owns, as that stop | It must live in the user's schema, and makes the column pass for a serial. Not tried. |
| `amend --alter` runs the statement on both tables | Chosen. The framework's migration is then faked, or guarded. |

The functions' own types would cut a longer value, so the views are emptied, both tables altered and the functions made again in one transaction, under the
lock. That is the one step of an amendment which generates code while readers wait. Its stall was not measured by itself.

The server's error quotes only the name of what is in the way. So the views are now called `wait for contract of NAME, or see amend (0)`.
