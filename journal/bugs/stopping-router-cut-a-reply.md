# A stopping router cut the reply to a committed write
Status: fixed

## Who found it
An independent tester (a model). Slow readers lost the last rows of an `UPDATE ... RETURNING`.

## Cause
A session counted as idle once its reply was queued, and its close dropped the queue.

## Fix
It ends once the queue is empty, within the same 30 s.

## Test
`BoundsTest.andSendsAllOfAReplyThatIsReadSlowly`.
