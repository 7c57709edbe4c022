# A cancel was lost while a large parameter waited at the gate
Status: fixed

## Who found it
An independent tester (a model). The statement ran once the gate opened.

## Cause
The port holds back a message that is too large to send again, until the gate is passed. It passes a cancel on only if the server owes the client something, and it owed nothing yet.

## Fix
The held message counts as owed.

## Test
`HandoffTest.aLargeParameterThatWaitsAtTheGateCanBeCancelled`.
