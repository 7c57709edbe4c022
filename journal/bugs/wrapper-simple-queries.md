# With the driver's simple queries, any SET closed a wrapped connection
Status: fixed. Row: new. Checks: `client-wrapper-simple-mode-closes`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With `preferQueryMode=simple`, and no move, the statement after a `SET` got `08003`.

## Cause
In that mode an array is sent as a literal with no type, which `unnest` cannot take. The failure to read the settings back was taken for a lost session.

## Fix
Our queries cast their arrays.

## Test
`PooledSessionsTest.settingsFollowWithTheDriversSimpleQueriesToo` failed without it.

## Cost
None.

## What failed on the way
Nothing.
