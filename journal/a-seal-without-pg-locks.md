# A seal without pg_locks

## Problem
At 64 links and 1,000 writes a second the new server collapsed after a cutover, with only 5 of 32 cores busy. In one traced run the port's 1,866 seals took 42 ms on average, and a mere look for orphans 10 ms. Routed writes waited up to 5.3 s.
On separate machines 60 to 270 of its sessions had waited for `LockManager`, although [the slots were shared](a-servers-slots.md) by then.

Each seal read `pg_locks`, which holds all 16 partitions of the lock table while it copies everyone's locks. A handoff ends in a burst, a burst uses more slots, and each session locks every slot that it reads. So each look
grew with the square of the sessions, and the longer it took the more were in flight.

| One call, µs of processor | An idle server | 64 sessions that have read 64 slots each |
|---|---|---|
| A look at `pg_locks` | 81 | 2,642 |
| Reading 64 slots | | 54 |
| What replaces the look: on a server of one link; of several | 160; 528 | Not run; 576 |

The slots' locks are cheap in that test, where nobody else asks for them meanwhile.

## What the look told
Whether the transaction wrote anything that a roll forward would lose, and so must be prepared. And whether it locked more than it wrote, which decides who may pass it if it is lost.

The server's counts of a transaction's rows answer the first: no catalog and no other table has any. A foreign table has no counts, so a database that has one takes the look. A statement that locks another table and changes nothing
no longer forces a `PREPARE`. The second question matters only on a server of several links, and nothing counts row locks.

| Option for the second | |
|---|---|
| Call every lost commit not apart | Free, but a holder that dies with its old shard would stop all SQL writers of the other links. |
| Look only once the landing is slow | The same for a holder and a shard that fail within that time, as on one machine. |
| Look only while few are in flight | The promise would hold in tests, and not under load. |
| One look for all who seal together | Each must wait for a look that began after its last statement, and the partitions are still held for much of the time. |
| Compare the rows fetched with the rows written | Our own triggers fetch too, and it does not see `LOCK`. |
| **Prove that nothing could have locked, and else look** | Chosen. It changes no answer. |

The port reads every token already, and tells whether its session has ever sent a locking clause or a statement of another kind than those that only read and write. It makes that setting before every seal, so a client cannot.
The store then rules out a foreign key on a written table, and any function, view or policy that may lock. An agent's groups lock their records first, so they never were apart, and need no proof.

## What it costs, and what is left
- **It did not end the collapse.** In the same cutover at 1,000 writes a second, logged seals took 12 ms on average in one run and 30 in another, on a busy host, against 42. A look for orphans, which reads only the slots, still took 9 ms.
  On separate machines 14 sessions waited for `LockManager`, and 17 for an advisory lock, probably the journal's counter, which every seal takes. So each commit's reading of every slot is the next suspect, and that counter the one after.
- An idle server pays up to 0.4 ms more for a commit, most of it to pass over our own functions and relations in the catalog.
- On a server of several links, an application with foreign keys between its moved tables, or whose sessions use `FOR UPDATE`, still takes the look at each such commit, and can still collapse in this way.
  An insert under a foreign key is nearly never apart, and could be called so unasked.
- Not done: the port's own statements are still parsed each time, and writers still look for orphans at each statement.
