# A query's script ran on tombstones, and failed the search
Status: fixed, for searches through a router. Row: none. Checks: `client-search-trips-on-tombstones`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A script inside `bool.should` read a field that every record has. The search got 400, where a plain index of the same documents answered. `significant_terms` gave other scores.

## Cause
The alias's filter excludes tombstones from the result. It does not keep Lucene from testing a clause on them first, and does not apply to an aggregation's background.

## Fix
`LiveOnly` puts each clause that runs a script into a conjunction with the filter, so the script is reached only on a live document wherever the clause stands. The filter is inside a
`function_score`, which Lucene does not take apart. A significance aggregation gets it as its background. Other searches are sent as they came.

Left: searches past the routers, and scripts inside a `wrapper` query or a derived field.

## Test
`LiveOnlyTest` compares eleven searches with a plain index. Four differed without the fix: two with a script in `should`, and both backgrounds.

## Cost
A body that has the word `script` is read once more. Not measured.

## What failed on the way
Wrapping only the alias's filter in `function_score` cured a script inside `should`, but not one under two `must_not`. Wrapping the whole query was rejected on paper:
`minimum_should_match` advances each clause by itself.
