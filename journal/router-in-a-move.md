# The router in a move

## Pauses between attempts

A handoff between stores closes both for some round trips, and a request that meets it polls. Pauses that doubled from 1 ms put the
attempts at 1, 3, 7, 15, 31, 63 and 127 ms, so a handoff of 32 ms would cost a client 63. Each pause is now a quarter of the wait so far,
from 2 to 100 ms: that handoff costs at most 40 ms, and an outage still draws ten attempts a second. These figures are arithmetic; the
measured stalls are in [sql-wrapper.md](sql-wrapper.md). The router used to go to the next agent after six refusals, which would now
happen inside a handoff, so it goes after 200 ms.

## Cursors

A cursor is a shard's number and a key, and a move numbers the shards anew at its start and end. Translating a cursor would need a
position in every new shard, so it is refused with 410 instead. A cursor of the first format names no numbering. It is accepted only where
the routes prove that the numbering is still adoption's, and gets the same 410 elsewhere.

## Service routes

| Question | Chosen | Why not otherwise |
|---|---|---|
| A caller's own credentials | `Switchback-Authorization`, passed on as `Authorization` | Moving the cluster's token to another header would give routers two ways to authenticate. |
| What is repeated after a lost answer | `GET`, `HEAD`, `OPTIONS` | HTTP calls `PUT` and `DELETE` idempotent, but a late first attempt could land after a later write. |
| Dot segments, and slashes in the key | Refused | Tidying the path would pick one server's rules, and the backend may have others. |
| Bodies | Held whole | A 421 means sending the body again. |
