# A virtual column failed a name's swap
Status: fixed. Row: C7.

## Who found it
A model that read the code against PostgreSQL 18's source.

## How it showed
On 18, cutover of a table with a virtual generated column failed with "cannot alter statistics on virtual generated column".

## Cause
To wait for an open `GRANT`, the swap writes each column's row of the catalog by setting its statistics target to what it is. A virtual column has none.

## Fix
For those it resets an option that means nothing to them, which writes the same row. Skipping them would have let a column's `GRANT` slip past the swap.

## Test
`NameSwapTest.aVirtualColumnGoesWithTheName`, which failed without the fix. It runs on 18.
