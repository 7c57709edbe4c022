# A backend's interim reply was taken for its answer
Status: fixed. Row: R1. Checks: `client-route-interim-reply` `client-route-keep-alive-hint` `client-route-large-reply-headers`

## Who found it
Independent testers (models) of the clients.

## How it showed
After a backend's `102`, the next caller on that connection got the first caller's reply. Two lesser faults of the same client: with `Keep-Alive: timeout=N`, 5 to 7% of a periodic job's writes got 504, and a reply with 9 kB of headers had a GET repeated for 5 s.

## Cause
Vert.x 5.2.3 (`Http1ClientConnection`) knows only 100 and 103 as interim. After any other it pools the connection, with the real answer still to come. It also lets `Keep-Alive` replace our idle time of 1 s. And `BackendCall` took the decoder's refusal of over 8 KiB of headers for a lost connection.

## Fix
`BackendReplies` sits between Netty's decoder and Vert.x. It drops every 1xx reply, closes the connection at a 101 that nobody asked for, and removes `Keep-Alive`. Headers may have 32 KiB. Larger ones are named at once, with 502 for a read and 504 for a write.

## Test
Four in `ServiceRoutesTest`, from `anInterimReplyIsNotTakenForTheAnswer` on. Each failed without the fix.

## Cost
One more handler for each message from a backend; not measured. It uses Vert.x's internal `ConnectionBase`, as `Turnstile` does.

## What failed on the way
Nothing. To answer 502 at an interim reply would have been simpler, but would fail a valid backend.
