# A widening's contract failed wrapped statements that the plain driver repeats
Status: fixed. Row: L15. Checks: `client-wrapper-cached-plan`

## Who found it
An independent tester (a model) of the clients.

## How it showed
After contract, each pooled session failed once with "cached plan must not change result type".

## Cause
The driver prepares again only outside a transaction, and the wrapper runs auto-commit statements inside one.

## Fix
In auto-commit mode the wrapper runs such a statement again, for as long as its patience lasts. It knows the error by the routine that raised it, since the code is shared and the words may be translated.

## Test
`PooledSessionsTest.aStatementWhoseResultChangesTypeIsPreparedAgain`, seen to fail before.

## Cost
HikariCP drops a session on any 0A000, so each costs a login.

## What failed on the way
One more try passed the first test and failed the check: the pool dropped the session, and the next one had the old plan too.
`soItIsIfEachSessionThatItsPoolLendsHasTheOldPlan` shows that.
