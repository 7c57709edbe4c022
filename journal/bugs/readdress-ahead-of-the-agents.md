# `readdress` refused a server that `status` had just called unreachable
Status: fixed. Row: H9, the race in `SearchSourceIT.aStandbyThatLagsIsPromoted`. Checks: none

## Who found it
One full run of the project's tests.

## How it showed
The test killed a server, waited for `store_unreachable` in `status`, and ran `readdress`, which refused with `old_server_answers`.

## Cause
Found by reading; the failure was not reproduced on a fleet. The two rest on different evidence. `status` shows the first failure of any of a worker's
loops, for any dataset (`ShardTarget.report`). `readdress` wants a failed look, which comes later, and one for every dataset on that server.

## Fix
The command asks again for up to 15 s while that is the refusal. The controller's rule is unchanged. A caller of the API must still ask again itself.

## Test
`ReaddressTest`, with a controller that refuses twice and then accepts. It failed without the fix. The fleet test is unchanged.

## Cost
A server that does answer is refused after 15 s, not at once.

## What failed on the way
Two other ways were dropped on paper. Accepting any loop's failure would let one broken connection stand for a dead primary. Hiding that failure from
`status` would hide real trouble, and leaves the race between two datasets.
