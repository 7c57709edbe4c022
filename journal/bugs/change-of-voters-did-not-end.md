# A change of voters did not end
Status: the cause is not known, and the remedy is not shown to work.

Once, at a load average of about 150, `RejoinTest` stopped a controller, and another's log stayed within the change that takes its vote away for 60 s. That one had just led.
The test's log settings named the controller's earlier package, so there is little else to read. They are mended.

A leader that has been within a change for 2 s now steps down, as one that lacks a sender does. A new term should take the change up again. With that in place,
150 repeats on the same busy machine each ended the change within 1.7 s, and no leader stepped down. So they did not meet the stall.
