# A lost commit by a result set or COPY was said to have had no effect

Status: fixed. Check: `client-lost-commit-says-no-effect`

## Who found it

An independent tester (a model), who killed a router while two connections of `SwitchbackDataSource` committed.

## How it showed

In auto-commit mode, `ResultSet.insertRow()` and the driver's `copyIn` got `08006`, and both rows were committed. A retry would have applied them twice.

## Cause

Only the connection and its statements had proxies. Result sets, metadata and what `unwrap` gave were the driver's own, as was any connection that they led to.

## Fix

Each object that can commit, or lead to one that can, has a proxy with all of its public interfaces, so casts to those still work. `CopyManager` is a class,
but works only through the connection that it is made with, so it is made with the proxy. The client still does not depend on the driver.

## Test

`SwitchbackDataSourceTest.aLostCommitIsUnknownByWhicheverWayItWasAskedFor`, by seven ways.

## Cost

Each call of a result set is now reflective. Not measured. A cast to one of the driver's classes, such as `PgResultSet`, must become an `unwrap`.

## A commit as text

The pages disagreed about `08006`: a `COMMIT` that came as SQL gave it for a lost router. A statement whose text may hold `COMMIT` or `END` now counts as one that may commit
(`soIsOneOfACommitThatCameAsText`). That costs a scan of each prepared or batched text.

## Left as it was

What is unwrapped to a class of the driver's can have no proxy, and gives the driver's own `08006`.
Refusing that `unwrap` would break applications that only read through it, and replacing the driver's executor by reflection would outlast the loan of a pooled connection.
`soIsOneThroughAClassOfTheDrivers` is expected to fail.
