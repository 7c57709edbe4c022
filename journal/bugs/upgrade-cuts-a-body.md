# A body that broke off after `Upgrade: h2c` was passed on as whole
Status: fixed. Row: none. Checks: `client-route-upgrade-cuts-body`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With `curl --http2`, a backend got 2.7 MB of a 3.9 MB upload as a whole request. A valid PUT of that size hung.

## Cause
Vert.x's `Http1xUpgradeToH2CHandler` answers 101 before it has the body, and curl 7.88 then stops sending. The handler ends the stream at any `LastHttpContent`, without asking whether it decoded. Nor does it ask that of the request's head.

## Fix
`UpgradeOffers` removes the offer from a request that has a body or a malformed head, on every kind of node. The request is served in HTTP/1.1, where a broken body is refused.

## Test
`ServiceRoutesTest.anOfferOfHttp2DoesNotMakeABrokenBodyPassForAWholeOne`, which failed without the fix.

## Cost
Such a client's connection stays in HTTP/1.1. The first bytes of each plain connection, 24 at most, are passed on one by one; not measured. We depend on the name of one of Vert.x's handlers, and the test fails if that changes.

## What failed on the way
By Vert.x's source, its option for cleartext HTTP/2 also turns off prior knowledge, which routers use, and its connection handler runs after the switch. Hence the transport.

With the first bytes passed one by one, `OverloadTest` hung. `Upload` appended to a chunk that it had received, and Vert.x gives out a slice that cannot grow when a request's `P` has come alone. The chunk was lost. By the source, a network that split a request there could do the same before. `Upload` now appends only to its own buffers.
