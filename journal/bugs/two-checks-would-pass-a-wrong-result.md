# Two checks would have passed a wrong result

**Found by** a model that read the tests after earlier changes.

| Check | What it let through | Now |
|---|---|---|
| The history checker's excuse for the tags that `amend` gives, in `AmendIT` and torture | It took a record's two tags for one. So a read that went back to the earlier tag passed, and so did a write that still matched it. | A record loses the excuse if either happens after its later tag has been shown. `RetaggingTest` has both. |
| `MaterializedViewsTest.aDetachLosesNone` | A detach does not wait for a slow new store, so both of its rows accept the result of not asking that store. | A second test passes the new store's word on beforehand, and accepts only the result that heeds it. |

`FollowingIT` still lets a lost session either come back with its settings or end, which is what the manual promises.
