# A CallableStatement failed for good after a handoff or an error
Status: fixed. Row: new. Checks: `client-wrapper-call-loses-out-parameter`

## Who found it
An independent tester (a model) of the clients.

## How it showed
Every later call gave 22023.

## Cause
`Replay` registered the `OUT` parameters and then called `clearParameters`, with which the driver forgets them.

## Fix
They are registered again afterwards.

## Test
`BehindItsBackTest.anOutParameterOutlastsAFailureAndAHandoff`, seen to fail before.

## Cost
None.

## What failed on the way
Nothing.
