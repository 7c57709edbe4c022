# HEAD failed over HTTP/2
Status: fixed. Row: M1. Checks: `client-head-over-http2`

## Who found it
An independent tester (a model) of the clients.

## How it showed
curl's HEAD of a record failed in HTTP/2.

## Cause
We sent the body, and Vert.x drops it only in HTTP/1.1.

## Fix
Records' replies and all problems go through `NodeServer.end`, which leaves it out.

## Test
`Http2Test.aReplyToHeadHasNoBody`, which failed without the fix.

## Cost
None.

## What failed on the way
Nothing.
