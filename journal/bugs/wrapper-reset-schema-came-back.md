# A schema that `RESET ALL` had taken back returned after a handoff
Status: fixed. Row: new. Checks: `wrapper-reset-schema-comes-back`

## Who found it
An independent tester (a model) of the clients.

## How it showed
In auto-commit mode a connection called `setSchema("tenant")`, and later ran `RESET ALL`. After a cutover it was in that schema again, and an acknowledged `INSERT` went to the tenant's table.

## Cause
A setter that is called between transactions is only noted, and replayed on each new session. After `RESET ALL` the wrapper read back only the settings that a transaction had made.

## Fix
It then also reads back those of `setSchema` and `setClientInfo`, and the values override the replayed calls.

## Test
`LikeTheDriverTest.whatResetAllTookFromASetterStaysGone`, which failed without the fix.

## Cost
None.

## What failed on the way
Nothing.
