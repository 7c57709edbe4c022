# A document that shows an integer's width was stale after a widening
Status: fixed. Row: none. Checks: none

## Who found it
The developer (a model) who exempted widenings from a full comparison, and left this as a known issue.

## How it showed
With `to_hex(-cents)` or `cents << 31` in `document`, the contract of `integer` to `bigint` counted as no change.

## Cause
A record reads the same at either width, so every document was taken to.

## Fix
The query is planned once more with the retyped fields as `numeric`. Arithmetic and comparisons allow that. Whatever knows a width, such as a shift, `to_hex` or a function of `integer`, does not, and the index is then compared in full.

Left: `pg_typeof` and `pg_column_size`, which take any type. A record whose document overflowed stays a named misfit until `repair`.

## Test
`SourceTest.aWideningChangesTheDocumentsThatShowTheWidth`. Two of its three cases failed without the fix.

## Cost
Such a contract stops searches for a full comparison, also where the function would have given the same.

## What failed on the way
A list of such functions was rejected on paper, since it would miss a user's own.
