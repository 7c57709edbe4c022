# Bugs found by the scenarios of search

A model wrote the `Search*IT` tests in `lab/`. It had written the router's search endpoint and none of the rest, which it read for hold
points. They run on real fleets, most of them under load. None saw an acknowledged write missing from an index, or a search that showed
less than an earlier one.

| Scenario | Symptom | Cause | Fix |
|---|---|---|---|
| `SearchVerificationIT`, adoption | An adopted index was verified and never served. `status` said that the cluster "has no index or alias employees-*". | Moving the stable alias also removed it from `NAME-*`, and OpenSearch refuses a pattern that matches nothing. The store's own test had moved the alias only once a built layout existed. | The pattern is left out while it matches nothing. |
| `SearchSwitchIT`, an agent stopped in mid-switch. The demo met it too. | The checker found replies from both layouts at one epoch (P4). | Closing the fence stored the intent's epoch. A hold that ran out reopened the old layout at that epoch, and the next try opened the new one at it. | The fence keeps two epochs: that of the switch which closed it, and that of the serving layout, which replies carry. |
| None: found while adding the endpoint | A router would have answered 404 for every index after a store had shown it a newer route. | `Routes.learn` made a new table without the indexes. | It carries them over. |

The second fix crossed another change to the switch. Text merged cleanly, and for two minutes main did not compile. The repair that only
made it compile compared the wrong one of the two epochs, so a stale agent could have reopened a later switch's fence.

## Found by reading

| Wrong answer | Fix | Test |
|---|---|---|
| An agent's late call made a layout's index again: empty in place of one that was deleted, or as an orphan after a drop. No fence can stop a call that makes an index. | It is made under a random alias, and gets ours only if no shard had fed the layout after it was made. Unfinished ones are swept. | `LayoutsTest`, `SearchRaceIT` |
| A trigger that was disabled and enabled between two looks went unnoticed, and the verdict stood. | Altering a trigger rewrites its catalogue row but not its dependencies, so their `xmin`s differ afterwards. That voids the verdict. | `FeedTest` |
| The wrapper's probe before a commit always passed, so during an outage every commit ended as unknown. | An agent refuses the probe while an index takes no writes. | `SearchLifecycleIT` |

## How the faults are dealt

| Fault | Way |
|---|---|
| A late call | `SearchRelay` holds it between the agent and OpenSearch, and delivers it even after its sender has given up. |
| One failed item | The relay takes the item out of the bulk, and puts a failure in its place in the reply. So the document really does not land. |
| An index shard that is down, on one node | The index is closed, the shard's folder is moved away, and the index is opened. To close and open it again with the folder back did not work: the shard stayed unassigned for the test's two minutes. `allocate_stale_primary` brings it back. |
| A switch whose target lags | The first try used cutover, which a gate rightly refused. The test uses rollback, which has no gate. |

## Requests that failed on an overloaded machine

Two scenarios that allow no failed request each failed in two runs, on a shared 32-core machine whose load average reached 170 and more.
From 147 to 359 searches, and up to 128 requests for records, got a 503 or a 504. No log named a fault, and no promise was broken. The
likely cause is a newly started OpenSearch that took longer than the 4 s which an agent waits, but that was not shown: the one run that
recorded each search's time passed. Both scenarios passed unchanged in the next whole run, which ended at a load average of 198.

**It showed on two cores.** Pinned to two cores of that shared machine, the scenario that finds and repairs differences
failed in both runs. In the second, at a load average that fell from 49 to 21, 972 searches got a 503 and no other request failed. The
one reply that was recorded, in the first, said that the index "does not answer", which is a refresh that outlasted the agent's wait.

Three changes did not make that test pass on two cores. With 7 s of patience for a search, and only the quick compiler for the small
server, 50 searches failed on two cores that nothing else used. With a rest between refreshes as long as each took, writes failed too, in
one run.

A profile found the cause: the nodes' optimising compilers took a third of the two cores, and left OpenSearch a sixth. A fleet on under
five cores now runs without them, and all 36 scenarios of search then passed on two cores, in one run of 11 minutes. On shared cores at a
load average of 140, that one scenario still had failed requests.

## Two that torture found after the live path was rewritten
**A silent cluster that `status` did not name** (seed 9600). The plan said `when_down: wait`, and the cluster was paused while the writers were stopped for a
restore. Only a write that was held up told of the loss. The first shard's agent now asks the cluster too, and names it after 10 s.

**A version that no write made** (seed 9761). Two records, each created again just after its delete, were read two versions later with the same content.
An `amend` had ended a second before, and we suspected its carrying first, but their shard had no value to carry. The history showed three such records
within 0.2 s, during a catch-up of two layouts, ten seconds after the index's tombstones had been collected. That fits the leap over a version that the index
holds: it is decided on one look at a deleted record, and ran even if a write had come between, once for each layout. `FeedTest` shows that race, and the
leap is now conditional. The run's logs do not record leaps, so that it was this run's cause is an inference. The release has the same leap.
