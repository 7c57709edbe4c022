# An advisory lock was granted twice, in three ways

**Found by** a reviewer and a tester of drivers (both models). Each was then shown on a fleet, with the holder behind a paused router.

| How it showed | Cause | Fix |
|---|---|---|
| The new server restarted while a cutover waited. | Its readmit carried the handoff out, and kept no locks. | It runs [the one list](../what-changes-hands.md). |
| The agents could not reach the old server for 20 s. | After 20 failed looks at either store, the holders counted as gone. | They count as there until this store serves alone, or has opened again and been passed the locks anew. |
| The key's fourth byte was 0x53, and its holder had sent `BEGIN`. | Any such key was taken for one of ours. | It is ours only if its upper half is a dataset's number, and the session has that dataset's own lock too. |

**What was tried.** To leave out no key at all would do for one dataset, whose gate is shut by then. Another dataset's writers go on, and their locks would be kept against our own steps in the other store.

**Cost.** A lock whose holder was on a server that has died stays taken until that server returns, or a detach. Each readmit reads `pg_locks` once.

**Test.** `KeptLocksTest`.
