# A slow search that a cutover overtook got 503
Status: fixed. Row: new. Checks: `client-slow-search-fails-at-cutover`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With no fault, a search that takes OpenSearch 21 s got 503 after 38 s.

## Cause
A reply counts only if the fence stood still, so the search ran again on the new layout. The agent and the router allowed both runs together the 30 s of one.

## Fix
Both allow the store twice its limit. Each run still has 30 s, and a cluster that hangs still fails a search after about 8 s.

## Test
`PatienceTest`, whose case of two runs failed without the fix. Only the check covers the router's limit.

## Cost
Such a search takes as long as both runs. Routers and agents of an earlier release keep the old limit.

## What failed on the way
Nothing. Left: a search that two switches overtake fails if its three runs take over a minute.

`SearchesTest.aSlowSearchThatTwoSwitchesOvertakeIsAnswered` shows that, as an expected failure. The agent could begin its limit again at each switch, but the router's also ends a call whose reply is lost,
and it cannot tell the two apart. That was not built.
