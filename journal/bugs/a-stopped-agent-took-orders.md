# A test's stopped agent took orders, and two detaches filled one pool

**Found by** `MaterializedViewsTest.howeverManyViewsTheReportReads`, which timed out in a whole run with all 16 sessions of the pool in use. The class had failed now and then before.

**Cause.** The rig gave the detach's orders to the agent that the test had stopped, which started new workers. The test then started another agent on the same driver.
Both held the views, with eight sessions each. One failed for want of a session, and left those that it had in the views' lock queues, so no look got a session until the report ended.

The second agent was the rig's fault: real agents have a pool each. The sessions that were left behind were the product's.

| Tried, with the report kept 7 s longer | Result |
|---|---|
| Nothing | Each of 8 runs held the views more than once. They were stopped before their end. |
| A repeated detach does not hold the views again | 3 of 12 failed. Our first guess at the cause was wrong, but a slow look can repeat the step, so this stays. |
| Also, a hold that fails leaves the queues, and a try waits for the one before | 12 of 12 passed, one after 96 more holds. The wait was dropped. |
| **The first two, and a stopped agent hears no orders** | 12 of 12 passed. |

Neither change to the product has a test of its own.
