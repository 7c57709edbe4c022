# The seal guessed that a commit had locked nothing
Status: fixed.

## How it showed
A model that reviewed the code found it, and showed it on two shards that were cut over to one server. Of two people one must stay on call. The first locks the second's row, goes off call, and loses its router after the landing.
The second had waited for that lock, read the stale row, and committed too.

## The cause
A seal noted whether its transaction was *apart*: it had locked no more than it wrote. SQL of another link passed such a commit once it was lost. The verdict came from the port's reading of the SQL, patterns over functions' text, and the server's counters.
It missed an upsert with a condition, which the fast path never asked about, and a `STABLE` function with `FOR UPDATE`, which PostgreSQL inlines. The store's tests made the port's settings by hand, and so passed both.

## The fix
The verdict is gone, with its scans of the catalog and the port's two clues and settings. Beside a lost commit, no SQL of that server commits a write. A routed write still may, since we know what it reads.
Asking about the upsert would have taken one line, but nothing on the server shows the inlined lock short of `pg_locks`, and [that look](../a-seal-without-pg-locks.md) stops every session.

An old shard's outage alone loses no commit, since its holder keeps its locks. So the cost comes only if that holder dies too: the other links' SQL then gets `40001` until the shard is back, or a rollback.
In return each commit sends one statement less, and one that locks rows no longer reads `pg_locks`.

## Test
`SharedSlotsTest.nobodyPassesARowThatALostCommitHadLockedAndNotWritten`. The model lost its mutant for that verdict, and keeps `commit-own-link-only`.
