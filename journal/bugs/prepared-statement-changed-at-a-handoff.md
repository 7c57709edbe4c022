# A prepared statement was another statement after a handoff
Status: fixed

## Who found it
Two independent testers (models). A move widened a column to `bigint`, and pgjdbc's prepared read then gave 0 for 510000, with no error.
A prepared `DELETE` with a literal date took 31 rows, where a plain server took 24, since the session had changed its time zone.

## Cause
The port sent the old text to the next server, which had no earlier result type to compare with. It also inferred the parameters' types anew, and read the literals under the session's latest settings.

## Fix
The port has the first server describe each statement, and keeps that with the settings that literals depend on. The next server prepares it under those settings, inside a savepoint, with the first parameter types.
The client's message waits for the new description. If that differs, it gets PostgreSQL's own `0A000`. SQL's `PREPARE` now takes the same path, and so does a `Parse` that is sent again after a server's loss.

| Option | |
|---|---|
| Keep the description that the client was given | Some clients never ask, and PostgreSQL fails their statements too. Not built. |
| Compare behind the `Bind`, with no wait | The statement and its commit would have run. Not built. |
| Use the settings that the server reports | It reports at a request's end, and so misses a `SET` in the same pipeline. Kept only for the unnamed statement, and for those that take no snapshot. |
| Prepare under the first `search_path` too | PostgreSQL plans again under the present one, and the role may no longer reach the first. Not built. |

A `money` literal is read under the present `lc_monetary`, since the next server may lack the first locale. PostgreSQL does the same once a plan is invalid.

## Cost
One `Describe` with each `Parse`, and one round trip at a statement's first use after a handoff. A statement counts 80 bytes more for each column.

## Test
`PreparedAgainTest`: 13 of its 14 cases failed before.
