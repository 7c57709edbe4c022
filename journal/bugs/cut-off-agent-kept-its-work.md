# One agent that was cut off stopped what another could have done
Status: fixed. Row: H7. Checks: `admitted-cut-off-agent-stops-searches` `promise-move-start-cut-off-agent`

## Who found it
The manual admitted the first. An independent tester (a model) of the promises found the second.

## How it showed
With one agent unable to reach OpenSearch, the layout stayed suspended, and every search got 503. With one unable to reach its shard, a move never left `start`.

## Cause
A takeover needs another agent's successful trial. No trial asked about a search cluster. And a trial of a link wanted a look, which a link gives only once it is installed.

## Fix
A trial succeeds when the stores answer. The shard's own agent now takes it too, so that a slow install is not mistaken for being cut off.

While an index is suspended, holds writes up or cannot be made, the same agents try its cluster. One that fails while another has succeeded for 2 s is marked, and ranks
below the others for that dataset's shards until it succeeds. Being cut off from the shard still ranks lower. A cluster that is down, or a layout that is only broken, moves nothing.

## Test
`TakeoversTest.anAgentThatAloneCannotReachAnIndexGivesUpTheDatasetsShardsUntilItCan` and `ShardsTest`, which both failed without the fix. An older test there now expects the own agent among those that try.

## Cost
Five small requests a second from up to four agents for each shard, while an index is suspended. Searches still stop until the takeover and the catch-up have ended.

## What failed on the way
Rejected on paper: one trial for both the shard and its indexes. With the cluster down nobody would pass it, and an agent that had lost its shard would keep it.
