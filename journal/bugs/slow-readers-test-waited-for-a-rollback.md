# The slow reader's test waited for a rollback that its own client held up
Status: fixed, in the test

## Who found it
A whole CI of 0eb60c01. `BoundsTest.andSendsAllOfAReplyThatIsReadSlowly` timed out after 180 s, before it had stopped the port.

## Cause
The test raised an error of 20 MB, read nothing, and waited for the server's session to be `idle`. Once the port has
queued such an error it reads no more from the server until the client catches up, as it should.

The port's COMMIT used to follow this statement directly, and so ended the failed transaction unasked. Since 0eb60c01
a session that may have changed its settings, as by `DO`, has a check between the two. That fails too, the server skips
the COMMIT, and the port sends a ROLLBACK when it has read so. If those few bytes came after the read that completed
the error, the port waited for the client, and the client for the ROLLBACK.

It hung in 2 runs of 25, and in 2 of 2 with an abort made slow by 200 new tables. Each time the server was
`idle in transaction (aborted)` at the check, and the whole reply came once the client read. CI kept no such state, so
its run is matched by the place of the wait alone.

## Fix
The port is unchanged: the abort has released the transaction's locks, and a client that does not read may hold up its
own server.

The test had a second fault. With the server's last answer unread the request never ended, so the test did not reach
the case of [its bug](stopping-router-cut-a-reply.md). Its reply is now 20 MB of notifications from a committed write,
which the port keeps until the request ends, and it waits for the call that settles that write. It asserts each
message, and then the close.

## Test
With `closeOnceAllIsSent` made to close at once, the old test passed 12 times of 15 and hung in the other 3. The new
one failed 15 times of 15, on a reply that was cut. On the true code it passed 40 times of 40.
