# A value that a function failed on, with an unlisted code, suspended an index
Status: fixed. Row: none. Checks: `client-search-one-case-stops-index`

## Who found it
An independent tester (a model) of the clients.

## How it showed
`document` called a function whose `CASE` had no branch for one written value. Every search then got 503.

## Cause
An [earlier fix](one-value-stopped-an-index.md) lengthened the list of codes that make a misfit. A function may raise any code.

## Fix
The list is turned round: every error is the record's, except those of the classes that speak of the server or the session. A query that fails with no record is still the layout's outage.

Left: a layout of an earlier release keeps its function until it is rebuilt. A function that raises a code of such a class for a value still suspends the layout.

## Test
`FeedTest.aValueThatAFunctionFailsOnIsAMisfitWhateverTheCode`, which failed without the fix.

## Cost
None.

## What failed on the way
Nothing.
