# A query's script runs on tombstones, and fails the search
Status: open. Row: none. Checks: `client-search-trips-on-tombstones`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A script inside `bool.should` read a field that every record has. The search got 400, where a plain index of the same documents answered.

## Cause
The alias's filter excludes tombstones from the result. It does not keep Lucene from testing the query on them first.

## Fix
None. The failure is loud, and a script that asks for the field's size first works.

## Test
None in the project yet. The trial below wrote 10,000 documents, each hundredth a tombstone, merged the segments, and searched with `doc.age.value >= 0`.

## Cost
None.

## What failed on the way
Wrapping the filter in `function_score`, so that Lucene cannot merge it into the query, cured the script inside `should`. The same script under two
`must_not` still failed, so the change, which touches every search, was not kept. A cure probably has to wrap the client's query too.
