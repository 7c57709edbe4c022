# A wrapped connection that lost its session went on with an earlier tenant
Status: fixed. Row: new. Checks: `client-wrapper-lost-session-old-tenant`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A function switched a connection from the tenant `acme` to `rival`. Its session was ended, and it went on as `acme`, and stored an acknowledged row so. After a cutover this was a regression from the fix for sessions that were lost in silence.

## Cause
A setting whose name was known was taken to be as it was last read, but a function's call causes no reading. That fix made every function's setting known at a handoff.

## Fix
`Routines` also remembers the functions named since the settings were last read. If one of those, or one that runs unnamed, makes any setting, a lost session closes the connection with `08003`.

## Test
`PooledSessionsTest.aLostSessionsSettingIsKnownOnlyIfItWasReadAfterTheFunctionRan` failed without it.

## Cost
More connections close with `08003` at a restart.

## What failed on the way
Nothing.
