# A restarted agent got a cutover refused
Status: fixed, before any release had it.

## Who found it
`CrashIT`, at a load average of 300.

## How it showed
An agent was killed and started again. The next `cutover` exited 3 with "main-0: no agent is reporting".

## Cause
A step forward had just been made to ask whether every shard is reporting, with 2 s for a late report. A new process takes its shards back before its first look has ended, and that took longer.

## Fix
While the only obstacle is silence and some agent is live, the leader answers 503, which the command repeats. With no live agent it refuses, as before.
A longer wait in the leader would not do, since a command waits only 5 s for each reply. Taking the step at once would have let what is shown and what decides differ again.

## Test
`ControllerNodeTest.butItIsOnlyPutOffWhileALiveOneHasYetToLook`.
