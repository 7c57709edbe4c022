# A stopping router cut a service's request off
Status: fixed. Row: none. Checks: `client-route-sigterm-drops-request`

## Who found it
An independent tester (a model) of the clients.

## How it showed
After SIGTERM, a write that took its backend 15 s got 504.

## Cause
The router waited 10 s, and a backend has 30.

## Fix
It waits for as long as its own limits let a request take, `Limits.longestRequest`. The systemd unit allows for that.

## Test
`ServiceRoutesTest.aRouterThatStopsWaitsAsLongAsItsBackendMayTake`, which failed without the fix.

## Cost
With a slow backend and a slow client, a stop may take 95 s.

## What failed on the way
The routers' tests have limits of a minute, and some leave a request unanswered. Their fixture now closes the client and the agents before the router.
