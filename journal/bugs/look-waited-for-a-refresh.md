# A look waited for a materialized view's refresh
Status: fixed. Found when two cases of `MaterializedViewsTest` timed out, with every session of the pool waiting.

## Cause
Any `REFRESH` changes the catalog, so the next look reads all definitions again. The server locks a view to print it, or an index of it. So while a second view was being refreshed, or [held after a detach](materialized-views-went-back.md),
each look hung, and the store seemed to be down. This is probably why that class had failed now and then.

## Fix
A locked view keeps the definition that was last read, unless its catalog row is later than that reading. The comparison of the stores' surroundings no longer prints indexes, of which it needs only the names.

## Test
`MaterializedViewsTest.noLookWaitsForOne`, which timed out without the fix. It costs a subtransaction for each view when the definitions are read.
