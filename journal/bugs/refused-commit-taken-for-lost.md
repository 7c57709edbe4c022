# A commit that was refused passed for one that was lost
**Seen** once, in `StoreOutageIT`, on a full machine. With the old store read-only after cutover, a writer got "an earlier commit is in doubt" and not the old store's reason. It was the only such error in the server's log, so no commit was really in doubt.

**Cause,** by reading. A seal reads each slot, and then asks what became of its transaction. A holder that the old store has refused empties its slot, and then rolls back.
If it does both between those two reads, the seal sees an aborted transaction in a slot, which is what a lost commit looks like. An old store that refuses every write makes that likely. The writer got `40001`, and nothing was lost.

**Fix.** The seal reads such a slot again, and passes it if it no longer holds that transaction. That is as if it had read the slot later. A commit that was rolled forward meanwhile is still noticed, since its gap is counted before its slot is emptied, and the seal looks at the gaps last.
No test holds a seal between the two reads.
