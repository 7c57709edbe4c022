# On the port, `now()` was the time of a block's first statement
Status: fixed

## How it showed
`BEGIN`, a pause, `SELECT now()`: the answer was the end of the pause.

## Cause
The port answered `BEGIN` itself, and sent it with the first statement, so that a pool's empty block held no gate.

## Fix
[`BEGIN` goes at once, and the gate comes with the first statement](../running-it-once.md#begin). A block that is still empty when its gate turns is begun again, and its `now()` is then that later moment.

## Test
`EmptyBlockTest`. Four cases failed without the fix.
