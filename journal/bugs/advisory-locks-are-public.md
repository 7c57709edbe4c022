# Any role that can connect can take our advisory locks
Status: open

## Who found it
The project's own documents.

## How it showed
By reading: `pg_advisory_lock` with the key of a fence holds up every writer of that dataset.

## Cause
PostgreSQL has no rights on advisory locks, and `pg_locks` shows each key to everyone.

## Fix
None. These were weighed, and none was built:

| Option | Fault |
|---|---|
| Secret keys | `pg_locks` shows them while any writer runs. |
| Revoke the lock functions from `PUBLIC` | It needs a superuser, and breaks applications and their migration tools. |
| End sessions that hold a key | Every writer rightly holds the fence shared, and an agent may lack the right. |
| A lock on a table of ours | It has rights, and should work. But `pg_dump` and autovacuum take such locks too, so every fence and its model would have to be proved again. |

## Test
None.

## Cost
None.
