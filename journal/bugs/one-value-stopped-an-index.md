# One odd value stopped an index
Status: fixed. Row: R2. Checks: `search-one-value-stops-index`

## Who found it
An independent tester (a model) of search indexes.

## How it showed
One title made an analyzer throw, with 500 `illegal_state_exception`. Another failed `::tsvector`, with SQLSTATE 42601. Each time the layout was
suspended for good.

## Cause
Only errors on two short lists were a record's fault. Any other was the layout's outage.

## Fix
- An item that fails twice alike with 400 or 500, and whose error does not name the cluster's own parts, is rejected. It becomes a misfit only once its
  tombstone has landed, which shows that the index takes writes.
- A layout's function also catches the classes that types use for bad input. It blames a record only if the query runs with no record.

A layout that an earlier release attached keeps its function, and gets the second fix by a rebuild.

## Test
`WritingTest.aDocumentThatTheAnalyzerFailsOnIsRejectedAlone` and `anItemThatFailsOnlyOnceIsNotRejected`;
`FeedTest.aValueThatLooksLikeAnErrorInTheQueryIsAMisfitAndABrokenQueryIsNot`. All failed without the fix.

## Cost
One more call for each such document.

## What failed on the way
Catching every SQL error was dropped on paper: a function that names a dropped table runs only on rows, so every record would become a tombstone.
The test first broke its query by dropping a type. A cached plan then fails with an internal error, "cache lookup failed", which is no record's fault either.
