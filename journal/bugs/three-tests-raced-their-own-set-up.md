# Three tests raced their own set-up

**Found by** CI, once each, on a busy machine.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `AccessTest` | No upload got 503 for a minute. | The test opens a slow upload, and then sends whole ones until one is refused. If a whole one is admitted first, it is the slow one that is refused, and nothing holds the token's share after that. We read this from the code. | Each try has a slow upload of its own. It asserts what it did. |
| `DumpTest.ourObjectsGetTheirOwnerAndTheirRightsBack` | A deadlock in its first statement. | That statement imitates a restore, and locked all of our tables beside a running agent. | The agent is stopped meanwhile. |
| `ReleasedFleetIT` | One case ran out of time at a load average of 250, and the four after it found their ports taken. | The timeout's interrupt kept the rig from stopping its fleet. That fleet had come to rest when we looked. | The rig puts the interrupt aside while it stops the fleet. |
