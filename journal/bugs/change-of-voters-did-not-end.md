# A change of voters did not end
Status: the cause is not known, and the remedy is not shown to work.

Once, at a load average of about 150, `RejoinTest` stopped a controller, and another's log stayed within the change that takes its vote away for 60 s. That one had just led.
The test's log settings named the controller's earlier package, so there is little else to read. They are mended.

A leader that has been within a change for 2 s now steps down, as one that lacks a sender does. A new term should take the change up again. With that in place,
150 repeats on the same busy machine each ended the change within 1.7 s, and no leader stepped down. So they did not meet the stall.

## A likely cause, from Ratis 3.3.0's source
A follower reports how far its log matches only in its reply to entries, and never to a heartbeat (`RaftServerImpl.appendEntriesAsync`). If that one reply is lost, as when the stream is reset,
the leader commits nothing until it has another entry to send. The test sent no command while it waited, where a running cluster soon would. A new term begins with an entry, so stepping down would end such a stall.
We have not made it happen. A dead event thread, which stepping down would not mend, would have left a trace in the log, and there was none.
