# A few requests ran a node out of memory
Status: partly fixed. Row: S3. Checks: `control-unread-replies` `guard-agent-dies-of-search` `guard-router-dies-of-settle` `guard-controller-dies-of-viewer`

## Who found it
Independent testers (models) of the control plane and of the guards.

## How it showed
HTTP/2 clients with no token that took no replies ended each kind of node. Bodies within the limits ended a router (a ticket) and every agent (a search).

## Cause
Nothing counted a reply that was made outside a budget, such as a 401 or `/metrics`. And the limits counted a body's bytes, though its tree or objects take 20 to 50 times that.

## Fix
- `UnreadReplies` counts each answered HTTP/2 stream until it closes, which also covers a request that is never ended. Past the bound it cuts off the connection that holds most. Callers of `/metrics` share a scrape that is under way.
- `SearchBody` streams a search's body, and `Tombstones` a document. A ticket of over 64 KiB is refused unread.
- A controller refuses a viewer's command before its body, drops the body of a GET, and counts the JSON tokens of a named token's body before it builds them.

Still unbounded, by reading and not tried: how many bodies of 8 MiB operators and approvers send to a controller at once, and how many reads a viewer has under way there.

## Test
`Http2Test`, `MoveTest.aTicketWithMillionsOfEpochsIsRefusedUnread`, `SearchBodyTest.aBodyIsLookedAtWithoutBeingBuilt`, `TombstoneDocumentsTest` and `AccessTest`. Each failed without the fix.

## Cost
A little bookkeeping for each HTTP/2 stream, and a pass over every search's body; not measured. A viewer that tries `approve` is told of the role operator.

## What failed on the way
The first cut-off closed only the socket. Vert.x then tells every open stream of every write that has failed, which with 9,900 of each held an event loop for two minutes on a loaded machine. The streams are now closed first. So they are when [a client resets the connection](reset-connection-held-a-node-up.md).
