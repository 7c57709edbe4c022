# More tests at once

## The problem
`bin/test` took 31 to 37 minutes on 32 cores, with five fleets and three lanes. [Seven fleets](time-of-the-tests.md) had been faster, but had failed three runs in a row. The aim was 22 minutes, with no less checked and no retry.

## What we found
- The store's tests leave 9 MB for each database, 33 GB in all, and wrote up to 580 MB a second. Each new fleet calls `sync` on that same file system, and every commit of a fleet waits for it.
- Linux shares processors out by session. Each node and each PostgreSQL backend is one, and so is a whole lane with all of its clients. `nice` does nothing across sessions.
- The pool kept every fleet that it had started, of three shapes, at a quarter of a core each.
- In 90 s of `ReleasedFleetIT` on four cores, controllers used 73 s, agents 54, PostgreSQL 53, OpenSearch 47 and routers 9. The largest part of the controllers' was the compiler, at 18 s, and no other thread had over 12. So there was no one thing to cut.

## What was changed
| Change | Why |
|---|---|
| Fleets' folders in `/dev/shm` | Their syncs no longer wait for the store's tests. They peaked at about 5 GB. |
| Long classes first, and the rest by their fleet's shape | No long case ends the run alone, and the pool has the right fleet |
| At most four idle fleets | |
| No `known-bugs` suite | Its scripts became tests, or went with their bugs |

None was timed by itself, since a run needs the whole machine for half an hour.

## What failed
- **Eight fleets.** They fill the machine by themselves, at a load of 105 to 145. Where the scenarios change to another shape, all eight start afresh within a minute. Ten seconds after one such start, `AmendIT`'s writes
  got 504 together after 1 s, as when a router gives a silent agent up. By its timing that cold agent was starved; a small build was running beside it too.
- **Six fleets,** still with eight of the store's tests at once, four lanes, and three times the share for each lane's session. The load was still about 90, and a write of `SearchSuspensionIT` got 504 in the run in which its search server is killed.
  That test had passed in both earlier runs. A starved node is the likely cause, but it was not traced. We went back to five fleets, six tests, three lanes and equal shares, and loosened no limit.
  So the aim of 22 minutes is missed. A run takes 640 minutes of processor time, 384 of them in the scenarios and 179 in the store's tests, which is 20 minutes of a full machine. No schedule reaches the aim until that is cut.
- **The least share for the linter, the simulator and the models,** so that they would fill the gaps. On a full machine there are none, and the linter had not ended after 12 minutes.
- `time (suite) >log` put the times in the log, since Bash prints them inside a subshell's redirection.

## What was not done
- **Pinning each fleet to cores.** A fleet's start takes 26 s of processor time in a burst, and it then idles, so three cores each would leave most of them unused. This is reasoning, and was not measured.
- **`status` by a linearizable read.** Ratis's gave stale values from a cut-off leader in 7 of 8 earlier trials, and the promise is that steps are linearizable. It would need a leader's check of our own.
- **Pooling the other shapes.** Their scenarios change a store's address or run side by side, so few would be used twice.
- **The store's databases in memory.** With the fleets and the models that needs about 95 GB. Dropping each database after its test would help, but forces a checkpoint and a barrier on a server that other tests hold up on purpose.

## Runs
| Beside eight fleets | Load average | Result |
|---|---|---|
| Seven other builds and their fleets, on about 12 cores | 150 to 310 | 2,213 s, and it failed. The scenarios took 2,105 s and 449 minutes of processor time, with `RollingUpgradeIT`, `ReleasedFleetIT` and `SearchMoveIT` the longest. Of ten causes, seven lay in that day's changes, one was a race in a test, one was the rendered SQL, and one was another run on `ReleasedFleetIT`'s fixed ports. The race needed the load, and so did [a cutover that was refused](bugs/a-restarted-agent-got-a-cutover-refused.md). |
| Two small builds, and the demo at its end | 70 to 145 | 1,591 s, and it failed: `AmendIT` as above, a function that a group lacked, and a transaction's number in the rendered SQL. The scenarios took 1,456 s and the store's tests 1,544. |
