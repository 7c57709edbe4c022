# A connection that was reset held a node's event loop up
Status: fixed. Row: none. Checks: none

## Who found it
The developer (a model) of [the bound on unread replies](requests-that-fill-a-heap.md), by reading.

## How it showed
In the test below, a client with 2,000 open HTTP/2 streams and unread replies reset its connection. The streams' handlers were called 4,002,000 times. A node allows five times as many streams.

## Cause
Vert.x tells every open stream of every write that fails.

## Fix
At the first failure on a connection that is no longer active, all its streams are closed.

## Test
`UnreadRepliesTest.theStreamsOfAConnectionThatIsResetDoNotEachHearOfEveryWriteThatFails`, which failed without the fix. It counts calls, and was not timed on a fleet.

## Cost
Vert.x no longer logs such a connection's errors.

## What failed on the way
Nothing.
