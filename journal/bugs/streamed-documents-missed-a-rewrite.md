# An index's feed took whole batches for deleted during a table's rewrite
Status: fixed. Row: A3. Checks: torture seed 7302

## Who found it
Torture, on a fresh seed.

## How it showed
An `ALTER TABLE` rewrote one shard's table during a rebuild's verification, which then reported 828 sound documents as `extra`. The courier and the copy make the same read, and
would have sent those records as deleted, at their present versions. Searches would then have missed them until a repair.

## Cause
A rewritten table looks empty to an earlier snapshot. `Rewrites` gives a guard to each stable function whose code names a table. But for 64 keys or more the feed runs a query whose
text `each_shown` returns, and there the table's name was inside a string. `RewriteTest` asked for three keys, and its search for unguarded functions reads `prosrc`, which is empty for a function with an SQL-standard body.

## Fix
`each_shown` is in PL/pgSQL and has the query in dollar quotes, so it gets the guard like any other function, and the test's search sees it.

## Test
`RewriteTest.readsAndAnIndexsFeedWaitAndSeeEveryRow` now asks for 100 keys too. It failed without the fix.

## Cost
One cached statement for each such batch. Not measured.

## What failed on the way
The first guess was that the feed's handler took the guard's error for a record's fault. It passes that class on. The first fix called `load_old` for its guard, which worked, but was a second way to get one.
