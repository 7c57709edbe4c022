# A new table's foreign key locked a table outside the dataset
Status: fixed.

## How it showed
Partitioning Django's admin log under traffic was refused with `held_up`. The server's log had three deadlocks, each with the rehearsal as its victim.

## Cause
A partitioned table declares its own foreign keys. Making one and setting it aside locks its parent against readers too, and a rehearsal kept that lock
to its end. Only parents within the dataset had empty stand-ins, and only in expand.

Giving all of them one changed nothing at first. The check that is appended to the plan's SQL used our reserved dollar quote, which a plan that replaces a table
refuses. That refusal was taken for "this plan needs the real tables", so every retype had been making its tables under the exclusive lock.

## Fix
Every parent gets one, in the rehearsal as in expand. The steps that add or drop the real keys lock those parents first, as an application does.
Contract was missed at first. It then tried for three minutes, stalled Django for a second each time, and made three requests deadlock.

## Test
`DraftsTest.aRehearsalDoesNotWaitForWritersOfATableThatTheNewOneRefersTo`.
