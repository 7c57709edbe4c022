# A controller whose disk hung kept the lead, or honoured revoked tokens
Status: fixed. Row: S4. Checks: `control-follower-disk-hangs` `control-leader-disk-hangs`

## Who found it
An independent tester (a model), of the controllers.

## How it showed
With the leader's disk hung, no rollback committed for 90 s. With a follower's, a revoked token still worked there and on its routers
after 45 s. Both said that they were ready.

## Cause
Ratis applies nothing past its own flush, but its heartbeats need no disk. So the member looked healthy to the others and to itself.

## Fix
`DiskWatch` notices a flush that has stood behind the log for 5 s. The member then steps down, fails `/readyz`, and no longer counts as
caught up, so tokens and watches go through the log and fail there, and watchers move on. It does not exit, and goes on when the disk does.

## Test
`DiskWatchTest`, for the rule. `ControllerMachinesIT` hangs a real follower's disk, and waits for `/readyz` to fail. Only the checks try its tokens, and a leader's hung disk.

## Cost
A disk that stalls for over 5 s costs an election. A revoked token may work there for those 5 s.

## What failed on the way
Nothing.
