# `serve` did not start again after `readdress`
Status: fixed. Row: V4. Check: `ops-serve-refused-after-readdress`

## Who found it
An independent tester (a model).

## How it showed
`serve` with its first URL exited 3 with `store_in_use`. With no dataset it would have put the former address back in silence.

## Cause
It defined the store at every start.

## Fix
It keeps the URL that it was last given, without its password. If that is repeated after a `readdress`, the store stays where it is. Another URL is still refused while the store is in use, since its user may mean another database.

## Test
`ProcessTest.serveWithItsFirstUrlKeepsAReaddress`.

## Cost
None.
