# A connection that a firewall had forgotten stopped lists for good
Status: fixed. Row: H3. Checks: `control-idle-connection-dropped`

## Who found it
An independent tester (a model) of the control plane.

## How it showed
Every list failed, while writes went on over the channel.

## Cause
Only a write that timed out closed a silent HTTP/2 connection, and small writes do not use it.

## Fix
A read that times out closes it too, unless a write waits on it. That write has longer, and closes it itself.

## Test
`ForwardingTest.aConnectionThatHasFallenSilentIsClosedByReadsToo` failed without the fix. `butNotWhileAWriteOnItMayYetBeAnswered` guards the exception.

## Cost
Other reads on a paused agent's connection are sent again sooner.

## What failed on the way
Nothing. To let any read close it would turn a short pause of an agent into writes of unknown outcome.
