# Under an ordinary trigger, a record that several clients wrote stood still for 4 s each minute

**Found by** a tester, a model: `peak-hot-record-under-trigger-stalls`.

**How it showed.** The table set `updated_at` to `now()` in a trigger. When two writes of one record met in a group, the record took no write for 4 s, and those behind it got 503. It took no migration and no fault.

**Cause.** Such a trigger rules out a shared commit, and the store says so with the code of a lock. The agent then sent later requests singly for a minute, but treated this group as one that had met a lock.
A record's writes stay together after a lock, so they were refused again until their time ran out.

**Fix.** Such a group is sent one write at a time, as one that is too large is.

**Cost.** That one group's writes of different records go in turn, as the next minute's do anyway.

**Test.** `TrafficTest.aRecordsWritesThatMayNotShareACommitGoOneByOne`, whose three writes all got 503 before.
