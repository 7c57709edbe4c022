# The wrapper wrote other values than were set
Status: fixed. Row: L15. Checks: `client-wrapper-parameter-changes`

## Who found it
An independent tester (a model) of the clients.

## How it showed
One `PGobject` set for two columns, or an `int[][]` refilled for each row of a batch, wrote the last value everywhere after a handoff or a failed execution. An `Array` that was freed gave a `NullPointerException`.

## Cause
`Replay` kept the application's own object, and copied only dates and an array's top level.

## Fix
`Snapshots` copies arrays at every depth and maps, and keeps a `PGobject` or an SQL array as its text. Only what is known to be intact is set again. For anything else the execution fails with 40001 until the parameter is set anew.

## Test
`BehindItsBackTest.parametersKeepTheValuesThatTheyWereSetWith` and `aFreedArrayIsKeptAndAnObjectThatCannotBeMustBeSetAgain`, both seen to fail before.

## Cost
Each such parameter is turned into text once more when it is set. It was not measured.

## What failed on the way
The first form asked a kept SQL array whether it had been freed. The driver answers that with an assertion or a null pointer, so the text is taken at once.
